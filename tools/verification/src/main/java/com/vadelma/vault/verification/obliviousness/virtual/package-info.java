/** Experiments on the production classes in virtual time, and their classifiers. */
package com.vadelma.vault.verification.obliviousness.virtual;
