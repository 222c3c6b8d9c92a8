/** Searches and statistics on raw files and bytes, which know no storage engine. */
package com.vadelma.vault.verification.inspection;
