# Prometheus alert rules for one Fermata cluster, whose nodes are scraped as the job "fermata".
groups:
  - name: fermata
    rules:
      - alert: FermataShardWithoutLeader
        expr: max(fermata_cluster_shards) - (count(count by (shard) (fermata_shard_running)) or vector(0)) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards have no leader, so commits that touch them wait."
          description: "'fermata status' says what each replica is waiting for."

      - alert: FermataCommitsStuck
        expr: sum(fermata_shard_committing) > 0 unless sum(rate(fermata_workflows_ended_total{state="committed"}[2m])) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Commits are open, and none has ended for minutes.
          description: "A shard or the sequencer may lack a majority. See 'fermata status'."

      - alert: FermataNodeDown
        expr: up{job="fermata"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: Its shards can lose one replica fewer until it is back or they are rebuilt.

      - alert: FermataNodeSlow
        expr: fermata_node_slow == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is set aside, as its {{ $labels.reason }} is far worse than its peers'."
          description: "It leads nothing and is not ready until it is well again. 'fermata status' has the figures."

      - alert: FermataLeadersFlapping
        expr: sum(increase(fermata_leader_changes_total{cause=~"silence|timeout"}[10m])) > 3 * max(fermata_cluster_shards)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Leaders keep falling silent.
          description: Each new leader logs whom it replaced, and why. Look for pauses on that node.

      - alert: FermataNodeNotReady
        expr: fermata_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is up, but has not caught up."
          description: Its /health/ready says what it is waiting for.

      - alert: FermataSlowAcks
        expr: histogram_quantile(0.99, sum by (le) (rate(fermata_answer_to_ack_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of answer-to-ack is {{ $value | humanizeDuration }}."
          description: Look at lane lag, conflicts, and how long the disks take to sync.

      - alert: FermataOverloaded
        expr: sum(rate(fermata_http_requests_seconds_count{status="429"}[5m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The cluster is turning work away.
          description: Add nodes, or lanes if the nodes have idle cores.

      - alert: FermataManyConflicts
        expr: sum(rate(fermata_conflicts_total[5m])) > 1 + sum(rate(fermata_workflows_ended_total[5m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: More attempts meet a conflict than workflows end.
          description: "'fermata status' shows the hottest channels."

      - alert: FermataWorkflowsPaused
        expr: sum(fermata_shard_paused) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} workflows are paused, and wait for a person."
          description: "'fermata list --paused' shows them. Migrate, resume or cancel each."

      - alert: FermataFailedBranches
        expr: >-
          sum by (type) (increase(fermata_branches_failed_total[15m])) > 0
          or sum by (type) (fermata_branches_failed_total unless fermata_branches_failed_total offset 15m) > 0
        labels: { severity: warning }
        annotations:
          summary: "Branches of {{ $labels.type }} workflows have thrown, and nothing has handled that yet."
          description: The nodes' logs name the workflows, and 'fermata show' has the exception.

      - alert: FermataWorkflowsStarve
        expr: >-
          sum by (type) (increase(fermata_starving_rewinds_total[15m])) > 0
          or sum by (type) (fermata_starving_rewinds_total unless fermata_starving_rewinds_total offset 15m) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.type }} workflows keep being rewound, and get no further."
          description: The nodes' logs name them, and 'fermata show' names the channel that keeps changing.

      - alert: FermataMalformedTuples
        expr: >-
          sum by (channel) (increase(fermata_tuples_malformed_total[15m])) > 0
          or sum by (channel) (fermata_tuples_malformed_total unless fermata_tuples_malformed_total offset 15m) > 0
        labels: { severity: warning }
        annotations:
          summary: "Workflows pass over malformed tuples on {{ $labels.channel }}."
          description: The nodes' logs show the tuples. Take them out, and fix whatever puts them.

      - alert: FermataTwinNode
        expr: sum(increase(fermata_twin_connections_total[10m])) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Two machines have run with the same node id.
          description: The cluster ignores one, and its peers' logs give the address. Stop that one.

      - alert: FermataFewDescriptorsLeft
        expr: process_files_open_files{job="fermata"} / process_files_max_files > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is running out of file descriptors."
          description: Raise its limit, or have clients share connections over HTTP/2.

      - alert: FermataServiceDown
        expr: sum by (service) (fermata_service_backing_off) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.service }} fails every call, so its calls are held back."
          description: The nodes' logs have the last error. The calls are sent once it responds again.

      - alert: FermataServiceFailing
        expr: >-
          sum by (service) (rate(fermata_service_attempts_total{outcome="unavailable"}[5m]))
          > 0.1 + 0.25 * sum by (service) (rate(fermata_service_attempts_total[5m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Over a quarter of the attempts at {{ $labels.service }} fail."
          description: "'fermata show' has each call's last error."

      - alert: FermataAfterCommitCallsFailed
        expr: sum by (service) (fermata_service_calls{state="failed"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.service }} has refused {{ $value }} calls that follow a commit, or end a prepare."
          description: "See 'fermata calls --state failed', and then 'fermata resend' or 'fermata discard'."

      - alert: FermataAfterCommitCallsStuck
        expr: >-
          sum by (service) (fermata_service_calls{state="pending"})
          > 60 * sum by (service) (rate(fermata_service_attempts_total{outcome="succeeded"}[5m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} after-commit calls wait for {{ $labels.service }}, more than it takes in a minute."
          description: "'fermata calls --state pending' says why. It may have no address."

      - alert: FermataDamageFound
        expr: increase(fermata_storage_damage_total[1h]) > 0 or (fermata_storage_damage_total > 0 unless fermata_storage_damage_total offset 1h)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has found damaged data on its disk."
          description: It repairs that by itself. Its log names the file. Check the machine's disk and memory.

      - alert: FermataDamageNotRepaired
        expr: fermata_storage_damaged_replicas > 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has a damaged replica that is still not repaired."
          description: "A large one takes time. 'fermata status' says whether it is being copied."

      - alert: FermataScrubBehind
        expr: fermata_scrub_age_seconds > 7 * 86400
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not verified all of its files for a week."
          description: Raise its --scrub-rate, or look for 'Cannot scrub' in its log.

      - alert: FermataArchiveBehind
        expr: max(fermata_shard_archive_lag_seconds) > 15
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The archive is {{ $value | humanizeDuration }} behind."
          description: "'fermata archive' says why. If it is a standby, all answers and calls wait for it."

      - alert: FermataReadOnly
        expr: max(fermata_cluster_read_only) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The cluster refuses all writes.
          description: "If that is no longer meant, run 'fermata read-only --undo'."
