/**
 * The leakage suite: its runs, controls and report. The classes of this package are shared with the
 * class loader of the controls, so their signatures name no engine type.
 */
package com.vadelma.vault.verification.obliviousness;
