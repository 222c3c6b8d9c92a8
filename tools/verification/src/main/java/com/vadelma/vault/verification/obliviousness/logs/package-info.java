/** Checks that need only providers' request logs and files, and their run on real processes. */
package com.vadelma.vault.verification.obliviousness.logs;
