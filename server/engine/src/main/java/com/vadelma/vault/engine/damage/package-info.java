/** Continues without missing or forged slots, and repairs their blocks when they return. */
package com.vadelma.vault.engine.damage;
