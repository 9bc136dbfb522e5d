# For 'promtool test rules': twenty minutes of each trouble, and the one alert that it must raise.
rule_files: [../../../../docs/monitoring/alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a busy cluster in good health
    interval: 1m
    input_series:
      - { series: 'up{job="fermata"}', values: 1x20 }
      - { series: 'fermata_ready', values: 1x20 }
      - { series: 'fermata_cluster_shards', values: 1x20 }
      - { series: 'fermata_shard_running{shard="0"}', values: 900x20 }
      - { series: 'fermata_shard_committing{shard="0"}', values: 9x20 }
      - { series: 'fermata_workflows_ended_total{state="committed"}', values: 0+6000x20 }
      - { series: 'fermata_conflicts_total', values: 0+600x20 }
      - { series: 'fermata_answer_to_ack_seconds_bucket{le="0.05"}', values: 0+6000x20 }
      - { series: 'fermata_answer_to_ack_seconds_bucket{le="+Inf"}', values: 0+6000x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: a shard reports nothing
    interval: 1m
    input_series:
      - { series: 'fermata_cluster_shards', values: 2x20 }
      - { series: 'fermata_shard_running{shard="0"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataShardWithoutLeader"}', value: 1 }]

  - name: commits are open and none ends
    interval: 1m
    input_series:
      - { series: 'fermata_shard_committing', values: 3x20 }
      - { series: 'fermata_workflows_ended_total{state="committed"}', values: 50x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataCommitsStuck"}', value: 1 }]

  - name: the same after a restart, when no workflow has been counted yet
    interval: 1m
    input_series:
      - { series: 'fermata_shard_committing', values: 3x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataCommitsStuck"}', value: 1 }]

  - name: a node is dead
    interval: 1m
    input_series:
      - { series: 'up{job="fermata"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataNodeDown"}', value: 1 }]

  - name: a node is set aside
    interval: 1m
    input_series:
      - { series: 'fermata_node_slow{reason="sync"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname, reason) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataNodeSlow", reason="sync"}', value: 1 }]

  - name: leaders keep falling silent
    interval: 1m
    input_series:
      - { series: 'fermata_cluster_shards', values: 1x20 }
      - { series: 'fermata_shard_running{shard="0"}', values: 0x20 }
      - { series: 'fermata_leader_changes_total{cause="silence"}', values: 0+2x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataLeadersFlapping"}', value: 1 }]

  - name: a node never catches up
    interval: 1m
    input_series:
      - { series: 'fermata_ready', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataNodeNotReady"}', value: 1 }]

  - name: acks take a second
    interval: 1m
    input_series:
      - { series: 'fermata_answer_to_ack_seconds_bucket{le="0.5"}', values: 0x20 }
      - { series: 'fermata_answer_to_ack_seconds_bucket{le="2.0"}', values: 0+60x20 }
      - { series: 'fermata_answer_to_ack_seconds_bucket{le="+Inf"}', values: 0+60x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataSlowAcks"}', value: 1 }]

  - name: work is turned away
    interval: 1m
    input_series:
      - { series: 'fermata_http_requests_seconds_count{status="429"}', values: 0+600x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataOverloaded"}', value: 1 }]

  - name: most attempts conflict
    interval: 1m
    input_series:
      - { series: 'fermata_workflows_ended_total{state="committed"}', values: 0+600x20 }
      - { series: 'fermata_conflicts_total', values: 0+6000x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataManyConflicts"}', value: 1 }]

  - name: descriptors run out
    interval: 1m
    input_series:
      - { series: 'process_files_open_files{job="fermata"}', values: 900x20 }
      - { series: 'process_files_max_files{job="fermata"}', values: 1024x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataFewDescriptorsLeft"}', value: 1 }]

  - name: a service is down
    interval: 1m
    input_series:
      - { series: 'fermata_service_backing_off{service="s"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataServiceDown"}', value: 1 }]

  - name: a service fails half of its calls
    interval: 1m
    input_series:
      - { series: 'fermata_service_attempts_total{service="s",outcome="unavailable"}', values: 0+600x20 }
      - { series: 'fermata_service_attempts_total{service="s",outcome="succeeded"}', values: 0+600x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataServiceFailing"}', value: 1 }]

  - name: an after-commit call has failed
    interval: 1m
    input_series:
      - { series: 'fermata_service_calls{service="s",state="failed"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataAfterCommitCallsFailed"}', value: 1 }]

  - name: an after-commit call has no address
    interval: 1m
    input_series:
      - { series: 'fermata_service_calls{service="s",state="pending"}', values: 1x20 }
      - { series: 'fermata_service_attempts_total{service="s",outcome="succeeded"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataAfterCommitCallsStuck"}', value: 1 }]

  - name: a workflow is paused
    interval: 1m
    input_series:
      - { series: 'fermata_shard_paused{shard="0"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataWorkflowsPaused"}', value: 1 }]

  - name: the first malformed tuple of a channel
    interval: 1m
    input_series:
      - { series: 'fermata_tuples_malformed_total{channel="(other)"}', values: 0x20 }
      - { series: 'fermata_tuples_malformed_total{channel="jobs"}', values: _x15 1x5 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataMalformedTuples"}', value: 1 }]

  - name: the first failed branch of a type
    interval: 1m
    input_series:
      - { series: 'fermata_branches_failed_total{type="purchase"}', values: _x15 1x5 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataFailedBranches"}', value: 1 }]

  - name: a workflow starves
    interval: 1m
    input_series:
      - { series: 'fermata_starving_rewinds_total{type="purchase"}', values: _x15 1+1x5 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataWorkflowsStarve"}', value: 1 }]

  - name: a scrub finds damage
    interval: 1m
    input_series:
      - { series: 'fermata_storage_damage_total', values: 0x10 1x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataDamageFound"}', value: 1 }]

  - name: a replica stays damaged
    interval: 1m
    input_series:
      - { series: 'fermata_storage_damaged_replicas', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataDamageNotRepaired"}', value: 1 }]

  - name: the scrubber never gets round
    interval: 1m
    input_series:
      - { series: 'fermata_scrub_age_seconds', values: 700000+60x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataScrubBehind"}', value: 1 }]

  - name: the cluster was left read-only
    interval: 1m
    input_series:
      - { series: 'fermata_cluster_read_only', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="FermataReadOnly"}', value: 1 }]
