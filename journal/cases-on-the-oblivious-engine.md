# The bug cases on the oblivious engine

**Problem.** The bugs of release 0.3.0 have 101 scripts outside the project, each of which starts real processes and injects one fault. The oblivious engine may become the default
only when each passes, or has an adapted copy that a second reader finds as strict. None had run on it.

**Result.** 96 pass unchanged at their first run, and five cannot run with their capacities. Those five, and 11 that pass but might miss their bug, have adapted copies, which pass with and without their triggers. No script ended in FAIL. Adapting them found [one bug](bugs/N-stale-growth-allowance.md).

## Method

The tarballs of 871ed35c and 5ad42de0 were built with the default in `ShardSettings.readDefaultEngine` changed, since some scripts clear the environment. Running clusters of both had
`"engine" : "oblivious"` in their gateways' files. Only 5ad42de0 has the fix of that bug, and it also has later changes of the job schedule. **Most scripts ran on only one of the two, so the commit that changes the default needs another run.**

Four to seven clusters shared eight cores of an overloaded host. A cluster took 20 to 65 s to start and 5.4 GB, and the main run 75 minutes. The last scripts ran one at a time. ERROR means that a script stopped before its verdict.
A control is the same script without its trigger.

A pass shows nothing if the trigger was not reached. So every script was read for the paged engine's sizes, files and log lines, and the output of each one that depends on the engine was checked for the fault's effect.
No script was run against a build with its bug restored. Those that depend on a race ran once.

## Unchanged

**Pass on 5ad42de0** (40): `added_gateway_with_closed_internal_ports`, `audit_log_reported_as_tampered_after_power_loss`, `audit_search_misses_removed_file`,
`batch_reports_absent_record_as_too_large`, `change_passphrase_shared_file`, `client_close_in_callback_deadlocks`, `client_interim_response`,
`client_reports_unsent_store_as_unknown`, `client_stream_truncated_silently`, `cluster_start_ignores_postgresql`, `cluster_start_on_copy_uses_original`,
`cluster_stop_on_copy_stops_original`, `credential_limit_blocks_revocation`, `cut_upload_is_not_audited`, `delete_list_exit_code`, `empty_directory_before_nodes_start`,
`example_retry_stores_empty_body`, `fhir_old_version_not_modified`, `flipped_bit_in_credentials_spreads`, `fractional_rate_is_unlimited`, `get_all_omits_refused_id`,
`get_output_replaces_appended_file`, `hyphen_id_exits_with_success`, `import_exit_code_after_abort`, `import_ignores_entry_conditions`,
`import_of_earlier_export_applies_bundles`, `import_skips_duplicate_zip_member`, `import_skips_line_after_refused_line`, `import_stops_at_padded_media_type`,
`import_stores_operation_entries`, `import_takes_ndjson_for_document`, `key_command_leaves_child`, `long_json_keys_stall_gateway`,
`new_gateway_refuses_current_admin_token`, `refused_store_applied_behind_nginx`, `restore_with_newer_backup`, `revocation_with_full_bundle_disk`,
`revoked_token_finishes_open_request`, `unread_refusals_exhaust_heap`, `write_at_shutdown_is_not_audited`.

**Pass on 871ed35c** (45): `answers_during_outage_with_drained_nodes`, `blocked_standard_error`, `credentials_backup_lost_in_disk_replacement`,
`erased_before_during_postgresql_dump`, `erased_before_ignores_node_timeout`, `export_of_large_records_exhausts_heap`, `export_queue_blocks_administration`,
`export_refused_during_sigterm`, `joining_member_erases_itself`, `keyring_of_another_cluster`, `large_store_unknown_after_sigterm`, `large_stores_prevent_cutover`,
`late_gateway_keyring_conflict`, `leader_accepts_no_connections`, `leader_fsync_hangs`, `leader_with_full_bundle_disk`, `name_lookup_fails_at_start`,
`name_lookup_fails_while_running`, `old_gateway_disk_not_detected`, `paused_client_applies_store_twice`, `paused_gateway_applies_store_twice`,
`paused_leader_applies_store_twice`, `postgresql_role_without_statistics`, `postgresql_schema_added`, `postgresql_status_after_restart`,
`preferred_leader_opens_no_connections`, `recover_after_lost_last_batch`, `repeated_delete_ignored_after_recovery`, `replacement_of_all_gateways_loses_majority`,
`restore_after_repeated_delete`, `restore_after_unknown_outcome`, `restore_deletes_recreated_record`, `restore_interrupted_keeps_erased_record`,
`restore_with_archived_writes`, `restore_with_clock_skew`, `restored_bundle_after_peers_were_replaced`, `restored_bundle_revives_revoked_token`,
`retired_key_survives_in_temporary_file`, `safe_to_stop_with_broken_gateway_link`, `single_copy_after_refused_membership_change`, `slow_http2_download_cut_off`,
`slow_key_service_rotation`, `status_while_all_requests_are_refused`, `vote_threshold_above_every_log`, `vote_threshold_from_unsynced_entry`.

The controls of `erased_before_ignores_node_timeout` (pass on 5ad42de0) and `erased_before_during_postgresql_dump` (pass on 5ad42de0) show that `erased_before` advances without the fault.

## Adapted

No timeout, fault duration or seed changed. Each copy's differences were read by a model that did not write them, and found as strict or stricter.

| Case | Original | Copy | Its control |
| --- | --- | --- | --- |
| `drain_fills_remaining_nodes` | ERROR on 871ed35c | pass on 871ed35c; ERROR on 871ed35c; pass on 871ed35c; pass on 5ad42de0 | pass on 5ad42de0 |
| `erasure_blocked_by_one_unwritable_segment` | ERROR on 871ed35c | pass on 871ed35c | pass on 5ad42de0 |
| `export_stream_hides_unreadable_records` | pass on 5ad42de0 | pass on 871ed35c | pass on 5ad42de0 |
| `full_disks_with_two_nodes_on_one_machine` | ERROR on 871ed35c | pass on 871ed35c; pass on 5ad42de0 | pass on 5ad42de0 |
| `postgresql_diverged_standby` | pass on 5ad42de0 | pass on 871ed35c | pass on 5ad42de0 |
| `postgresql_member_readded` | pass on 5ad42de0 | pass on 871ed35c | pass on 5ad42de0 |
| `postgresql_standbys_with_one_name` | pass on 5ad42de0 | pass on 871ed35c | pass on 5ad42de0 |
| `postgresql_write_probe_blocks_erasure` | pass on 871ed35c | pass on 871ed35c | pass on 5ad42de0 |
| `reopened_replica_votes_with_truncated_log` | pass on 871ed35c | ERROR on 5ad42de0; pass on 5ad42de0 | pass on 5ad42de0 |
| `restart_turns_free_segments_into_full_disk` | ERROR on 871ed35c | pass on 871ed35c; ERROR on 871ed35c; pass on 871ed35c; pass on 5ad42de0 | pass on 5ad42de0 |
| `retire_without_shard_map` | pass on 871ed35c | pass on 5ad42de0 | pass on 5ad42de0 |
| `safe_to_stop_with_peer_low_on_space` | pass on 5ad42de0 | pass on 871ed35c | pass on 5ad42de0 |
| `scrub_misses_damaged_chunk_headers` | pass on 5ad42de0 | pass on 871ed35c | pass on 5ad42de0 |
| `single_copy_after_return_to_operator` | pass on 5ad42de0 | pass on 871ed35c | pass on 5ad42de0 |
| `split_stalls_despite_free_space` | ERROR on 871ed35c | ERROR on 871ed35c; ERROR on 871ed35c; pass on 871ed35c; pass on 5ad42de0 | pass on 5ad42de0 |
| `transient_read_errors_erase_intact_shares` | pass on 5ad42de0 | pass on 871ed35c | pass on 5ad42de0 |

The copies changed between their runs; [the failed attempts](#failed-attempts) explain each ERROR. Two functions are shared:

- *Wait for an idle shard:* sleep 12 s, then wait up to 60 s until the status has `unfinished_jobs` 0 and `refreshing` false.
- *Check without the cache:* kill and start all gateways, wait up to 120 s for a leader and 20 s for health, and require every record intact again.

### Capacities that the engine cannot serve

An empty shard needs 105 MiB at its closing provider, and may fill 80%. These originals never became healthy, or could not load their records. The import of `erasure_blocked_…` was refused at 9,343 of 12,000 records, and the script was stopped.

| Case | Changes |
| --- | --- |
| `drain_fills_remaining_nodes` | Capacity 88 MiB instead of 32, and 320 instead of 128 in the control. Before the drain, assert that twice provider 0's used MiB exceed 4 x 88, so that three copies cannot fit. |
| `full_disks_with_two_nodes_on_one_machine` | `CAPACITY_MIB` 224 instead of 48. Assert that the last step of the load got `disk_full`. |
| `erasure_blocked_by_one_unwritable_segment` | Capacity 448 MiB instead of 256, which keeps segments of 4 MiB. After the import, wait for an idle shard, and take the newest full file that ends in `VDLS`. Except in the control, assert that the node logged "Cannot erase segment" or exited with 74. |
| `restart_turns_free_segments_into_full_disk` | File system and capacity 511 MiB instead of 127. Store up to 1,200 large records, until the files have 256 MiB instead of 57. Wait for 100 MiB of free segments instead of 22, and fetch the 300 small records at each check, since arrays shrink only under requests. All requests must also succeed 5 s after they first do. |
| `split_stalls_despite_free_space` | Capacity 1,000 MiB and reserve 128, instead of 400 and 48. Set the reserve so that twice the larger shard's `required_bytes[0]` is 74% of the used and spare bytes. Lower that by 5 points, up to three times, until the cluster is healthy and, after 100 fetches, accepts 32 stores. A refused split no longer passes: add the bytes that its message asks for, and 2%, and it must finish within the same 90 s. |

### Triggers that reached nothing, or might not

| Case | Cause | Changes |
| --- | --- | --- |
| `export_stream_hides_unreadable_records` | It damages only shares of 3,072 bytes, and passed with every record intact. | On an idle shard, flip a bit in each of the 16 slots of every share of 16,384 bytes whose label starts with 0, in streams 0, 2 and 4. Assert that the records are `intact` and `page_unreadable`, or all intact in the control, and that `import` exits with 0 or 1. 44 of 6,000 records were unreadable. |
| `reopened_replica_votes_with_truncated_log` | It waits for "is full" in the log. That matched the gateway monitor's warning, so the replica never closed. | Wait for "is full; free space on it". In that loop, send one delete per 500 unwritten bytes of the open segment, from 8 to 2,000, since rounds carry the log into another preallocated MiB. Except in the control, assert "Log entry corrupted" in the log before the last restart. |
| `retire_without_shard_map` | A recovery copy has `shards.json`, on both engines. | Delete those files from the first copy. 304 of 600 records were then refused, `status` exited with 5, and no key was retired. |
| `postgresql_write_probe_blocks_erasure` | The leader deletes each probe after its reply, so the kill may leave none. | Except in the control, after the 8 s, pause all gateways for 0.1 s and resume them for 0.2 s until the table has a probe, at most 200 times. Kill them while paused, and assert that the probe is still there. |
| `safe_to_stop_with_peer_low_on_space` | The growth limit refuses no overwrite, and 128 MiB are too few for the control. | Capacity 512 MiB and reserve 496, instead of 128 and 112. Each step stores 200 new records beside its 200 overwrites. |

### A larger cache

The scripts set a cache of 1 MiB, and this engine's has at least 4 MiB. With 2,000 or 3,000 records of 2.4 KB, much of a final check would be cache hits. These copies keep that check, and then check without the cache.

| Case | Further changes |
| --- | --- |
| `scrub_misses_damaged_chunk_headers` | Wait for an idle shard before the bits flip, or jobs would replace the chunks. |
| `transient_read_errors_erase_intact_shares` | Wait for an idle shard before listing the files. Except in the control, assert a failed read at each node. |
| `postgresql_diverged_standby` | Read the load's records again too. |
| `postgresql_member_readded`, `postgresql_standbys_with_one_name`, `single_copy_after_return_to_operator` | None |

`single_copy_after_refused_membership_change` reads 14.7 MB, and needs no copy.

### Failed attempts

| Copy | Attempt | Outcome |
| --- | --- | --- |
| `drain_…` | 80 MiB | It passed, but the shard refused stores during the drain. |
| | 88 MiB | ERROR: the loaded shard refused stores, and so was not healthy before the drain. **The two later passes are reruns with the same sizes,** which are at the growth limit: in the second, the shard refused stores during the refused drain. |
| `restart_…` | 383 MiB, with 171 MiB of files | It passed on one moment of service, and then refused stores, rightly: an empty shard did not fit. Before the restart it had admitted them, which showed the bug. |
| | The final sizes | ERROR: a missing import |
| `split_…` | 78% for the sum of the estimates, then for twice the larger | ERROR twice: healthy while idle, and stores were refused under requests. Each shard assumes that the others grow as much as it does. |
| `reopened_…` | An assertion of "discarding the log" | ERROR: a reopened replica logs other words. It had lost 3,028 entries and waited for the threshold, as it should. |

## Observations that are not fixed

- **Stores are refused well below 80% on small nodes.** In `drain_…`, nodes of 88 MiB were at the limit with 34 MiB of shares. The estimate is 43 MiB for each, the reserve about 12, and dead bytes [do not count as spare](full-disks.md#runs).
- **A short read outage becomes lasting damage.** In `transient_read_errors_…`, the nodes' listings omitted the unreadable shares, and the idle shard began a repair while all three copies were unreadable. Every record stayed readable,
  but 15 extents were still kept for damaged slots a minute later, which delays an erasure. The original showed the same, with 27 extents.
  More than one [batch](damaged-slots.md) of such slots would leave records unreadable meanwhile. One run of the copy with 20,000 records did not reach that: all were intact, and no extent was kept at its end.
  [Two causes of such kept extents](bugs/N-uncorrected-returned-slots.md) were fixed later, and `ProviderLossTest` now has this scenario. The script was not run again.

## The faults of `import`, the FHIR interface and Ratis

These 14 scripts all failed on 541274e7. They ran unchanged, one at a time, beside the full test suite.

**Pass on 5ad42de0** (14): `failed_transfer_blocks_leader`, `fhir_binary_ignores_headers`, `fhir_create_returns_no_resource`, `fhir_unknown_type_is_accepted`,
`import_accepts_id_that_fhir_refuses`, `import_delete_entry_ignores_base_url`, `import_doubles_id_prefix`, `import_link_revives_deleted_record`,
`import_orders_numbered_exports_as_text`, `import_post_entry_replaces_other_record`, `import_stores_deletion_marker`, `import_transaction_depends_on_entry_order`,
`setting_type_error_asks_for_table`, `subsetted_resource_replaces_full_record`.
