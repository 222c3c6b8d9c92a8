package com.vadelma.vault.storage.inventory;

/** The part of an extent's name that its label holds. */
record ExtentId(long epoch, long counter) {}
