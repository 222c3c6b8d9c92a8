# Prometheus alert rules. They expect the gateways to be scraped as the job "vadelma".
groups:
  - name: vadelma
    rules:
      - alert: VadelmaGatewayDown
        expr: up{job="vadelma"} == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "Gateway {{ $labels.instance }} does not answer."
          description: "Start it again before a second gateway fails. If it runs, check that the scrape token is valid and has the monitor right."
      - alert: VadelmaGatewayNotReady
        expr: vadelma_ready == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "Gateway {{ $labels.instance }} refuses all requests."
          description: "Its /readyz names what is missing."
      - alert: VadelmaShardUnavailable
        expr: vadelma_unavailable_shards > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "Gateway {{ $labels.instance }} refuses the requests of some shards."
          description: "Its /readyz names the shards and the causes."
      - alert: VadelmaNetworkFault
        expr: vadelma_network_faults > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "Gateway {{ $labels.instance }} is cut off from a provider or another gateway."
          description: "'vadelma status' names the link. Repair it before a second one fails."
      - alert: VadelmaProviderUnreachable
        expr: max by (provider) (vadelma_provider_unreachable) == 1
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: "No node of provider {{ $labels.provider }} replies, so every operation is refused."
          description: "Restore the provider or the network to it."
      - alert: VadelmaAuditLogUnwritable
        expr: vadelma_audit_available == 0
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot write its audit log and refuses requests."
          description: "Move old files out of its audit directory."
      - alert: VadelmaPagesQuarantined
        expr: max by (shard) (vadelma_quarantined_pages) > 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "Shard {{ $labels.shard }} has pages or slots that no node of a provider returns intact."
          description: "Bring back the provider's missing nodes or disks."
      - alert: VadelmaRequestsFailing
        expr: sum(rate(vadelma_request_errors_total{status=~"500|503|504"}[5m])) > 0.001 * sum(rate(vadelma_request_duration_seconds_count[5m]))
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "Over 0.1% of requests are refused or have an unknown outcome."
          description: "Look at the errors by cause."
      - alert: VadelmaLatencyHigh
        expr: histogram_quantile(0.99, sum by (le, operation) (rate(vadelma_request_duration_seconds_bucket{operation=~"fetch|store"}[5m]))) > 0.05
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The p99 of {{ $labels.operation }} exceeds 50 ms."
          description: "Compare the providers' latencies and the gateways' CPU."
      - alert: VadelmaNodeUnreachable
        expr: max by (node) (vadelma_node_unreachable) == 1
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "Storage node {{ $labels.node }} does not reply."
          description: "Start it again or replace it."
      - alert: VadelmaProviderUnwritable
        expr: max by (provider) (vadelma_provider_unwritable) == 1
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: "Provider {{ $labels.provider }} cannot take writes, so stores and deletes are refused."
          description: "'vadelma status' names its nodes that are down or reject writes."
      - alert: VadelmaNodeUnwritable
        expr: max by (node) (vadelma_node_unwritable) == 1
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "Storage node {{ $labels.node }} replies but cannot take writes."
          description: "Check its disk and its release. The gateways' logs have its reason."
      - alert: VadelmaNodeLowOnSpace
        expr: max by (node) (vadelma_node_low_space) == 1
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "Storage node {{ $labels.node }} is nearly full."
          description: "Add space or nodes before stores are refused."
      - alert: VadelmaBadShares
        expr: sum by (node) (increase(vadelma_bad_shares_total[15m])) > 0
        for: 0m
        labels:
          severity: warning
        annotations:
          summary: "Storage node {{ $labels.node }} corrupted or lost shares."
          description: "Check its disk and its log."
      - alert: VadelmaRepairBehind
        expr: sum(vadelma_repair_backlog_extents) > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "Extents have lacked a copy for 30 minutes."
          description: "Run vadelma status to find the missing nodes."
      - alert: VadelmaRoundsStalled
        expr: max by (shard) (vadelma_rounds_stalled) == 1
        for: 15s
        labels:
          severity: critical
        annotations:
          summary: "Shard {{ $labels.shard }} serves only cached records."
          description: "'vadelma status' names the provider that lacks the nodes or the space for its jobs."
      - alert: VadelmaJobsBehind
        expr: avg_over_time(vadelma_job_lag_ratio[5m]) > 0.75
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "The jobs of shard {{ $labels.shard }} barely keep up with its requests."
          description: "Compare the providers' disks and links and the gateways' CPU. Add provider nodes, or split the shard."
      - alert: VadelmaJobsFailing
        expr: sum by (instance) (increase(vadelma_failed_jobs_total[5m])) > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "Jobs of gateway {{ $labels.instance }} keep failing."
          description: "Its log names the provider and the cause."
      - alert: VadelmaExtentsKept
        expr: max by (shard) (vadelma_kept_extents) > 0
        for: 6h
        labels:
          severity: warning
        annotations:
          summary: "Damaged slots keep extents of shard {{ $labels.shard }}, which delays erasure, drains and key retirement."
          description: "'vadelma status' names the extents and their providers."
      - alert: VadelmaArrayOverflow
        expr: max by (shard) (delta(vadelma_array_overflows[1h])) > 0
        for: 0m
        labels:
          severity: warning
        annotations:
          summary: "An array of shard {{ $labels.shard }} had too few slots."
          description: "No data is lost. Report it as a bug."
      - alert: VadelmaErasureBehind
        expr: max by (shard) (vadelma_oldest_extent_age_seconds) > 0.75 * scalar(min(vadelma_erasure_deadline_seconds))
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "Shard {{ $labels.shard }} may keep deleted data beyond the erasure deadline."
          description: "Run vadelma status to find the outage or the unreadable data that stops the refresh."
      - alert: VadelmaOldKeyInUse
        expr: min(vadelma_oldest_key_generation) < max(vadelma_key_generation)
        for: 48h
        labels:
          severity: warning
        annotations:
          summary: "Stored data still uses an old key two days after a rotation."
          description: "Run vadelma keys status."
      - alert: VadelmaDenialsHigh
        expr: sum(rate(vadelma_request_errors_total{status=~"401|403"}[5m])) > 1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Requests keep being denied."
          description: "Find the caller with vadelma audit list."
      - alert: VadelmaCertificateExpiring
        expr: vadelma_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
          description: "Renew the cluster's certificates."
      - alert: VadelmaNodeCertificateExpiring
        expr: min by (node) (vadelma_node_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: "The certificate of storage node {{ $labels.node }} expires within 30 days."
          description: "Renew the cluster's certificates, and send the node's operator its node.pem."
      - alert: VadelmaNodeFillingUp
        expr: max by (node) (vadelma_node_used_bytes / (vadelma_node_used_bytes + vadelma_node_spare_bytes)) > 0.88
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: "Storage node {{ $labels.node }} is over 88% full."
          description: "Add space or nodes before stores are refused."
      - alert: VadelmaMixedReleases
        expr: count(count by (version) (vadelma_member_release)) > 1
        for: 24h
        labels:
          severity: warning
        annotations:
          summary: "The members have run different releases for a day."
          description: "Run vadelma upgrade check, and finish the upgrade."
