/** Plans, paces and runs the jobs that rewrite a shard's arrays and evict its stashes. */
package com.vadelma.vault.engine.jobs;
