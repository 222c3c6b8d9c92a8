/** Injects the defects of the controls into a second copy of the production classes. */
package com.vadelma.vault.verification.obliviousness.defects;
