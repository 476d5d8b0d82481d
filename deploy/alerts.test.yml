# promtool test rules deploy/alerts.test.yml
rule_files:
  - alerts.yml

tests:
  - name: silent while healthy, and loud once the provers, then the leader, then the ledger go
    interval: 1m
    input_series:
      - { series: 'veil_accepting{instance="s"}', values: 1x10 0x20 }
      - { series: 'veil_refusing{instance="s",reason="no_provers"}', values: _x11 1x9 stale }
      - { series: 'veil_oldest_batch_age_seconds{instance="s"}', values: 90x10 150+60x19 }
      - { series: 'veil_deadline_seconds{instance="s"}', values: 600x30 }
      - { series: 'veil_replica_leader{instance="s"}', values: 1x20 0x10 }
      - { series: 'veil_replica_leader{instance="l"}', values: 1x30 }
      - { series: 'veil_ledger_height{instance="l"}', values: 0+5x25 125x5 }
      - { series: 'veil_ready{instance="g"}', values: 1x30 }
      - { series: 'veil_gateway_receipts_total{instance="g"}', values: 0x30 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="ReceiptsNearDeadline"}', value: 1 }
          - { labels: '{alertname="RefusingTrades"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="ReceiptsNearDeadline"}', value: 1 }
          - { labels: '{alertname="NoSequencerLeader"}', value: 1 }
          - { labels: '{alertname="LedgerStopped"}', value: 1 }

  - name: refusals page although their reason alternates, and a few scrapes accept
    interval: 15s
    input_series:
      - series: 'veil_accepting{instance="s"}'
        values: 1x3 0 0 0 0 0 1 0 0 0 0 0 1 0 0 0
      - series: 'veil_refusing{instance="s",reason="overloaded"}'
        values: _x4 1 1 1 stale _ _ 1 1 1 stale _ _ 1 1 1
      - series: 'veil_refusing{instance="s",reason="proving_backlog"}'
        values: _x7 1 1 stale _ _ _ 1 1 stale
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname=~"RefusingTrades"})
        eval_time: 1m
        exp_samples: []
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname=~"RefusingTrades"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="RefusingTrades"}', value: 1 }
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname=~"RefusingTrades"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="RefusingTrades"}', value: 1 }

  - name: a gateway that gives no receipts pages, though the leader would accept
    interval: 30s
    input_series:
      - series: 'veil_accepting{instance="s"}'
        values: 1x40
      - series: 'veil_gateway_receipts_total{instance="g"}'
        values: 0+1000x19 20000x20
      - series: 'veil_gateway_refusals_total{instance="g",reason="spent"}'
        values: 0+1000x40
      - series: 'veil_gateway_refusals_total{instance="g",reason="overloaded"}'
        values: 0+1x19 20+1000x20
      - series: 'veil_gateway_unknowns_total{instance="g"}'
        values: 0+1x19 20+500x20
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname=~"GatewayShedding|OutcomesUnknown"})
        eval_time: 9m
        exp_samples: []
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname=~"GatewayShedding|OutcomesUnknown"})
        eval_time: 18m
        exp_samples:
          - { labels: '{alertname="GatewayShedding"}', value: 1 }
          - { labels: '{alertname="OutcomesUnknown"}', value: 1 }

  - name: a batch that was late while the sequencer was down pages, and so does a burn before a top-up
    interval: 1m
    input_series:
      - series: 'veil_late_batches_total{instance="s"}'
        values: 3x4 stale _x3 4x30
      - series: 'veil_ledger_bond{instance="l"}'
        values: 1000x8 999 2000x30
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname=~"ReceiptsLate|BondBurned"})
        eval_time: 4m
        exp_samples: []
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname=~"ReceiptsLate|BondBurned"})
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="ReceiptsLate"}', value: 1 }
          - { labels: '{alertname="BondBurned"}', value: 1 }
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname=~"ReceiptsLate|BondBurned"})
        eval_time: 30m
        exp_samples: []

  - name: a ledger's disk is announced hours before it is full
    interval: 1m
    input_series:
      - series: 'veil_disk_free_bytes{instance="l"}'
        values: 60000000000-166000000x360
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname=~"Disk.*"})
        eval_time: 1h
        exp_samples:
          - { labels: '{alertname="DiskFilling"}', value: 1 }
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname=~"Disk.*"})
        eval_time: 355m
        exp_samples:
          - { labels: '{alertname="DiskFilling"}', value: 1 }
          - { labels: '{alertname="DiskLow"}', value: 1 }

  - name: a step of a clock pages, unless it is small
    interval: 1m
    input_series:
      - series: 'veil_clock_offset_seconds{instance="stepped"}'
        values: 0 3600x4
      - series: 'veil_clock_offset_seconds{instance="nudged"}'
        values: 0 1x4
    promql_expr_test:
      - expr: group by (instance) (ALERTS{alertstate="firing",alertname="ClockStepped"})
        eval_time: 3m
        exp_samples:
          - { labels: '{instance="stepped"}', value: 1 }

  - name: a sequencer or a builder that has no room to recover is named
    interval: 1m
    input_series:
      - series: 'veil_sequencer_recovery_shortfall_bytes{instance="s"}'
        values: 0x10 5000x20
      - series: 'veil_builder_recovery_shortfall_bytes{instance="s"}'
        values: 0x30
      - series: 'veil_builder_recovery_shortfall_bytes{instance="b"}'
        values: 0x10 5000x20
    promql_expr_test:
      - expr: group by (instance) (ALERTS{alertstate="firing",alertname="NoRoomToRecover"})
        eval_time: 9m
        exp_samples: []
      - expr: group by (instance) (ALERTS{alertstate="firing",alertname="NoRoomToRecover"})
        eval_time: 20m
        exp_samples:
          - { labels: '{instance="b"}', value: 1 }
          - { labels: '{instance="s"}', value: 1 }

  - name: an auditor that is stuck, and then gone, is noticed
    interval: 1m
    input_series:
      - series: 'veil_ledger_height{instance="l"}'
        values: 0+5x60
      - series: 'veil_audit_height{instance="a"}'
        values: 0+5x19 100x30 stale
      - series: 'up{job="veil-audit",instance="a"}'
        values: 1x50 0x10
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname=~"Auditor.*"})
        eval_time: 19m
        exp_samples: []
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname=~"Auditor.*"})
        eval_time: 45m
        exp_samples:
          - { labels: '{alertname="AuditorStuck"}', value: 1 }
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname=~"AuditorStopped"})
        eval_time: 55m
        exp_samples:
          - { labels: '{alertname="AuditorStopped"}', value: 1 }

  - name: an exchange pages once it has no leader, beside one that has, and still when all of it is down
    interval: 1m
    input_series:
      - { series: 'up{instance="a0"}', values: 1x5 0x30 }
      - { series: 'up{instance="a1"}', values: 1x15 0x20 }
      - { series: 'up{instance="b0"}', values: 1x35 }
      - { series: 'veil_exchange_member{instance="a0",exchange="a"}', values: 1x5 stale }
      - { series: 'veil_exchange_member{instance="a1",exchange="a"}', values: 1x15 stale }
      - { series: 'veil_exchange_member{instance="b0",exchange="b"}', values: 1x35 }
      - { series: 'veil_replica_leader{instance="a1"}', values: 1x9 0x5 stale }
      - { series: 'veil_replica_leader{instance="b0"}', values: 1x35 }
    promql_expr_test:
      - expr: group by (exchange) (ALERTS{alertstate="firing",alertname="ExchangeDown"})
        eval_time: 9m
        exp_samples: []
      - expr: group by (exchange) (ALERTS{alertstate="firing",alertname="ExchangeDown"})
        eval_time: 12m
        exp_samples:
          - { labels: '{exchange="a"}', value: 1 }
      - expr: group by (exchange) (ALERTS{alertstate="firing",alertname="ExchangeDown"})
        eval_time: 35m
        exp_samples:
          - { labels: '{exchange="a"}', value: 1 }

  - name: an address counts as what it is listed as, whatever it has served
    interval: 1m
    input_series:
      - { series: 'up{instance="moved",node_role="sequencer",node_group="sequencer"}', values: 0x20 }
      - { series: 'up{instance="reused",node_role="exchange",node_group="new"}', values: _x5 0x15 }
      - { series: 'veil_exchange_member{instance="reused",exchange="old"}', values: 1x3 stale }
      - { series: 'up{instance="demoted",node_role="prover"}', values: _x5 0x15 }
      - { series: 'veil_replica_last_index{instance="demoted"}', values: 1x3 stale }
    promql_expr_test:
      - expr: group by (exchange) (ALERTS{alertstate="firing",alertname="ExchangeDown"})
        eval_time: 15m
        exp_samples:
          - { labels: '{exchange="new"}', value: 1 }
      - expr: group by (instance) (ALERTS{alertstate="firing",alertname="ReplicaDown"})
        eval_time: 15m
        exp_samples:
          - { labels: '{instance="moved"}', value: 1 }

  - name: suspended orders page until the leader has none, whatever a late follower says
    interval: 1m
    input_series:
      - { series: 'veil_replica_leader{instance="s0"}', values: 1x15 }
      - { series: 'veil_replica_leader{instance="s1"}', values: 0x15 }
      - { series: 'veil_orders_suspended{instance="s0"}', values: 0x4 7x4 0x5 }
      - { series: 'veil_orders_suspended{instance="s1"}', values: 0x4 7x10 }
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname="OrdersSuspended"})
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="OrdersSuspended"}', value: 1 }
      - expr: group by (alertname) (ALERTS{alertstate="firing",alertname="OrdersSuspended"})
        eval_time: 12m
        exp_samples: []

  - name: a replica that is dead or never ready pages, but no restart, removed replica or prover does
    interval: 1m
    input_series:
      - { series: 'up{instance="dead"}', values: 1x5 0x60 }
      - { series: 'veil_ready{instance="dead"}', values: 1x5 stale }
      - { series: 'veil_replica_last_index{instance="dead"}', values: 1x5 stale }
      - { series: 'up{instance="stuck"}', values: 1x65 }
      - { series: 'veil_ready{instance="stuck"}', values: 1x5 0x60 }
      - { series: 'veil_replica_last_index{instance="stuck"}', values: 1x65 }
      - { series: 'up{instance="restarted"}', values: 1x65 }
      - { series: 'veil_ready{instance="restarted"}', values: 1x2 0 1x60 }
      - { series: 'veil_replica_last_index{instance="restarted"}', values: 1x65 }
      - { series: 'up{instance="removed"}', values: 1x2 stale }
      - { series: 'veil_ready{instance="removed"}', values: 1x2 stale }
      - { series: 'veil_replica_last_index{instance="removed"}', values: 1x2 stale }
      - { series: 'up{instance="prover"}', values: 1x5 0x60 }
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",severity="page",instance!=""})
        eval_time: 5m
        exp_samples: []
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",severity="page",instance!=""})
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="ReplicaDown",instance="dead"}', value: 1 }
          - { labels: '{alertname="ReplicaDown",instance="stuck"}', value: 1 }
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",severity="page",instance!=""})
        eval_time: 60m
        exp_samples:
          - { labels: '{alertname="ReplicaDown",instance="dead"}', value: 1 }
          - { labels: '{alertname="ReplicaDown",instance="stuck"}', value: 1 }

  - name: a disk pages long before it is full, at either pace, and so does one with no room to recover
    interval: 1m
    input_series:
      - { series: 'veil_disk_free_bytes{instance="steady"}', values: 100000000000-200000000x200 }
      - { series: 'veil_disk_free_bytes{instance="sudden"}', values: 100000000000x60 96000000000-4000000000x10 stale }
      - { series: 'veil_builder_recovery_shortfall_bytes{instance="tight"}', values: 0x100 5000x100 }
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",severity="page",instance!=""})
        eval_time: 55m
        exp_samples: []
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",severity="page",instance!=""})
        eval_time: 68m
        exp_samples:
          - { labels: '{alertname="SuddenDiskUse",instance="sudden"}', value: 1 }
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",severity="page",instance!=""})
        eval_time: 150m
        exp_samples:
          - { labels: '{alertname="DiskFilling",instance="steady"}', value: 1 }
          - { labels: '{alertname="NoRoomToRecover",instance="tight"}', value: 1 }

  - name: a backup that falls behind pages, and so does one that has stopped
    interval: 1m
    input_series:
      - { series: 'veil_backup_age_seconds{instance="behind"}', values: 3x10 60+60x20 }
      - { series: 'up{job="veil-backup",instance="stopped"}', values: 1x10 0x20 }
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",severity="page",instance!=""})
        eval_time: 10m
        exp_samples: []
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",severity="page",instance!=""})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="BackupStale",instance="behind"}', value: 1 }
          - { labels: '{alertname="BackupStale",instance="stopped"}', value: 1 }

  - name: a failover pages nobody, and orders that stay slow do
    interval: 30s
    input_series:
      - { series: 'veil_exchange_member{instance="x",exchange="0"}', values: 1x60 }
      - { series: 'veil_exchange_receipt_seconds_bucket{instance="x",le="0.1"}', values: 0+100x5 500+100x14 1900x40 }
      - { series: 'veil_exchange_receipt_seconds_bucket{instance="x",le="2.5"}', values: 0+100x60 }
      - { series: 'veil_exchange_receipt_seconds_bucket{instance="x",le="+Inf"}', values: 0+100x60 }
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"Orders.*"})
        eval_time: 6m
        exp_samples: []
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"Orders.*"})
        eval_time: 10m
        exp_samples: []
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"Orders.*"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="OrdersSlow"}', value: 1 }
          - { labels: '{alertname="OrdersStalling"}', value: 1 }

  - name: rejections page only if they are many and not the traders' own doing
    interval: 30s
    input_series:
      - { series: 'veil_exchange_fills_total{instance="a"}', values: 0+100x20 }
      - { series: 'veil_exchange_fills_total{instance="b"}', values: 0+100x20 }
      - { series: 'veil_exchange_rejections_total{instance="a",reason="note_held"}', values: 0+500x20 }
      - { series: 'veil_exchange_rejections_total{instance="a",reason="overloaded"}', values: 0+5x20 }
      - { series: 'veil_exchange_rejections_total{instance="b",reason="overloaded"}', values: 0+50x20 }
      - { series: 'veil_exchange_overloaded{instance="a"}', values: 0x7 1 0x12 }
      - { series: 'veil_exchange_overloaded{instance="b"}', values: 1x20 }
      - { series: 'veil_replica_leader{instance="a"}', values: 1x20 }
      - { series: 'veil_replica_leader{instance="b"}', values: 1x20 }
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"OrdersRejected|ExchangeOverloaded"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="OrdersRejected",instance="b"}', value: 1 }
          - { labels: '{alertname="ExchangeOverloaded",instance="b"}', value: 1 }
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"OrdersRejected|ExchangeOverloaded"})
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="OrdersRejected",instance="b"}', value: 1 }
          - { labels: '{alertname="ExchangeOverloaded",instance="b"}', value: 1 }

  - name: a leak opens a ticket and then pages, and a cache that fills does neither
    interval: 1m
    input_series:
      - { series: 'veil_memory_total_bytes{instance="leak"}', values: 1000x230 }
      - { series: 'veil_memory_total_bytes{instance="cache"}', values: 1000x230 }
      - { series: 'veil_memory_available_bytes{instance="leak"}', values: 900-4x200 96-4x20 }
      - { series: 'veil_memory_available_bytes{instance="cache"}', values: 900-20x20 500x200 }
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"Memory.*"})
        eval_time: 60m
        exp_samples: []
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"Memory.*"})
        eval_time: 180m
        exp_samples:
          - { labels: '{alertname="MemoryFalling",instance="leak"}', value: 1 }
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"MemoryLow"})
        eval_time: 218m
        exp_samples:
          - { labels: '{alertname="MemoryLow",instance="leak"}', value: 1 }

  - name: a slow disk and a wrong clock are named
    interval: 30s
    input_series:
      - { series: 'veil_replica_log_sync_seconds_count{instance="a"}', values: 0+100x20 }
      - { series: 'veil_replica_log_sync_seconds_count{instance="b"}', values: 0+100x20 }
      - { series: 'veil_replica_log_sync_seconds_sum{instance="a"}', values: 0+1x20 }
      - { series: 'veil_replica_log_sync_seconds_sum{instance="b"}', values: 0+10x20 }
      - { series: 'veil_time_seconds{instance="a"}', values: 60+30x20 }
      - { series: 'veil_time_seconds{instance="b"}', values: 1+30x20 }
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"DiskSlow|ClockWrong"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="DiskSlow",instance="b"}', value: 1 }
          - { labels: '{alertname="ClockWrong",instance="a"}', value: 1 }

  - name: 5,000 trades a second need 75 slots, and so more than a pool of 100
    interval: 15s
    input_series:
      - { series: 'veil_nullifiers{instance="s"}', values: 0+150000x120 }
      - { series: 'veil_posting{instance="b"}', values: 1x120 }
      - { series: 'veil_full_proof_seconds{instance="b"}', values: 30x120 }
      - { series: 'veil_pool_slots{instance="b"}', values: 100x100 160x20 }
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"ProversTooFew"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="ProversTooFew"}', value: 1 }
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"ProversTooFew"})
        eval_time: 28m
        exp_samples: []
      - expr: round(veil:prover_slots_needed)
        eval_time: 20m
        exp_samples:
          - { labels: "{}", value: 75 }

  - name: a chain pages once it is too long to read in half of the exit delay
    interval: 30s
    input_series:
      - { series: 'veil_ledger_final_actions_total{instance="l"}', values: 58000000000x5 59000000000x5 }
    promql_expr_test:
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"RecoveryTooLong"})
        eval_time: 2m
        exp_samples: []
      - expr: group by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"RecoveryTooLong"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="RecoveryTooLong"}', value: 1 }
