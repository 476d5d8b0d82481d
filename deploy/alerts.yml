# Example Prometheus rules for 12-second blocks. docs/recovery.md says what to do about each failure.
groups:
  - name: veil
    rules:
      # A full batch has 4,000 nullifiers, or 2,000 trades. Trades that gateways refuse for want of proofs count too.
      - record: veil:prover_slots_needed
        expr: |
          (
            clamp_min(deriv(max(veil_nullifiers)[10m:15s]), 0) / 4000
            + (sum(rate(veil_gateway_refusals_total{reason="proving_backlog"}[10m])) / 2000 or vector(0))
          ) * max(veil_full_proof_seconds and veil_posting == 1)
          + (sum(rate(veil_prover_group_seconds_sum[10m])) or vector(0))

      # After a restore, or the loss of every builder, nothing settles until one has read the whole chain.
      # The pace is calculated for a link of 128 MB/s.
      - record: veil:builder_recovery_seconds
        expr: max(veil_ledger_final_actions_total) / 450000

      # Only immediate orders are timed to their receipts. The stage also has resting orders and cancels.
      - record: veil:order_wait_seconds:p99
        expr: |
          max by (exchange) (histogram_quantile(0.99, sum by (exchange, stage, le) (
            (rate(veil_exchange_receipt_seconds_bucket[2m]) or rate(veil_stage_seconds_bucket{stage="leader"}[2m]))
            * on (instance) group_left (exchange) veil_exchange_member
          )) >= 0)

      - alert: ReceiptsNearDeadline
        expr: veil_oldest_batch_age_seconds > veil_deadline_seconds / 2
        labels: { severity: page }
        annotations:
          summary: "A batch has used half of the blocks before its deadline"

      - alert: ReceiptsLate
        expr: max(increase(veil_ledger_late_batches_total[15m]) or increase(veil_late_batches_total[15m])) > 0
        labels: { severity: page }
        annotations:
          summary: "A batch was included after the block of its deadline"

      # Half of the time is enough, whether or not the reason stays the same.
      - alert: RefusingTrades
        expr: |
          count by (reason) (count_over_time(veil_refusing[2m]))
          and on () avg_over_time(max(veil_accepting)[2m:5s]) <= 0.5
        labels: { severity: page }
        annotations:
          summary: "Trades are being refused: {{ $labels.reason }}"

      # What a gateway refuses by itself, as behind a slow link, never reaches veil_refusing.
      - alert: GatewayShedding
        expr: |
          sum by (instance) (rate(veil_gateway_refusals_total{reason=~"overloaded|no_quorum|unreachable"}[2m]))
          > sum by (instance) (rate(veil_gateway_receipts_total[2m])) / 10
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} turns away many trades; check its cores and its links"

      - alert: OutcomesUnknown
        expr: rate(veil_gateway_unknowns_total[2m]) > rate(veil_gateway_receipts_total[2m]) / 10
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} leaves many trades unanswered; check its links to the sequencers"

      - alert: NoSequencerLeader
        expr: absent(veil_replica_leader == 1 and on (instance) veil_accepting)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No sequencer leads"

      - alert: NoGateway
        expr: absent(veil_ready == 1 and on (instance) veil_gateway_receipts_total)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No gateway is ready"

      # A member counts for as long as it is scraped, so an exchange whose members are all down fires too.
      # An address that lacks the labels of `/targets` is known by what it once served, here and below.
      - alert: ExchangeDown
        expr: |
          group by (exchange) (
            label_replace(up{node_role="exchange"}, "exchange", "$1", "node_group", "(.*)")
            or (last_over_time(veil_exchange_member[7d]) and on (instance) up{node_role=""})
          )
          unless group by (exchange) (veil_exchange_member and on (instance) veil_replica_leader == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Exchange {{ $labels.exchange }} has no leader, so it takes no orders"

      - alert: ExchangePaused
        expr: avg_over_time(veil_exchange_paused[2m]) >= 0.5 and on (instance) veil_replica_leader == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot match, as the sequencers refuse its fills"

      # A change of leader slows a few orders, and leaves the two minutes before these fire.
      - alert: OrdersStalling
        expr: veil:order_wait_seconds:p99 > 1
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "At exchange {{ $labels.exchange }}, the p99 wait of an order is above a second"

      - alert: OrdersSlow
        expr: veil:order_wait_seconds:p99 > 0.1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "At exchange {{ $labels.exchange }}, the p99 wait of an order is above 100 ms"

      # The other reasons are a trader's own doing, so anyone could page you with them.
      - alert: OrdersRejected
        expr: |
          rate(veil_exchange_rejections_total{reason=~"overloaded|unavailable|full"}[2m])
          > on (instance) group_left rate(veil_exchange_fills_total[2m]) / 10
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} turns away many orders as {{ $labels.reason }}"

      # Wallets fail the orders beyond the spacing themselves, so no rejection shows those.
      - alert: ExchangeOverloaded
        expr: avg_over_time(veil_exchange_overloaded[2m]) >= 0.5 and veil_replica_leader == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is overloaded, and has traders space their orders"

      - alert: OrdersSuspended
        expr: max(veil_orders_suspended and on (instance) veil_replica_leader == 1) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} orders are suspended; their owners can resume them; run `veil operator orders resume` after a planned stop, or `veil operator orders end` if you restored a backup"

      - alert: LedgerStopped
        expr: absent(changes(veil_ledger_height[90s]) > 0)
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "The base ledger has made no block for 90 seconds"

      # `resets` counts every fall, so a top-up does not hide one.
      - alert: BondBurned
        expr: resets(veil_ledger_bond[15m]) > 0
        labels: { severity: page }
        annotations:
          summary: "Part of the operator's bond was burned"

      - alert: RollupFrozen
        expr: veil_ledger_frozen == 1
        labels: { severity: page }
        annotations:
          summary: "The rollup is frozen, and traders can only exit"

      # An auditor exits at a bad link, and its unit does not start it again.
      - alert: AuditorStopped
        expr: up{job="veil-audit"} == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The auditor has stopped; see whether its log names a bad link"

      - alert: AuditorStuck
        expr: changes(veil_audit_height[10m]) == 0 and on () changes(veil_ledger_height[10m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The ledger makes blocks, and the auditor checks none"

      # A replica counts for as long as it is scraped. One that is down, or up and of no use, leaves its
      # group one failure nearer to an outage. A restart takes less than the two minutes.
      - alert: ReplicaDown
        expr: |
          group by (instance) (
            up{node_role=~"ledger|sequencer"}
            or (last_over_time(veil_replica_last_index[7d]) and on (instance) up{node_role=""})
          )
          unless on (instance) sum_over_time(veil_ready[1m:15s]) > 2
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The replica {{ $labels.instance }} is down or not ready; start or replace it"

      - alert: BackupStale
        expr: veil_backup_age_seconds > 300 or up{job="veil-backup"} == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The backup no longer follows the cluster; its log says why"

      - alert: NodeDown
        expr: up{job="veil"} == 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: NodeNotReady
        expr: veil_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is not ready; its /ready says why"

      - alert: ReplicaUnfit
        expr: veil_replica_lacks == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} could not lead well, as it lacks: {{ $labels.need }}"

      - alert: NodeRestarting
        expr: changes(veil_start_time_seconds[15m]) > 2
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps restarting"

      - alert: ProversNearlyFull
        expr: avg_over_time(veil_pool_proving[10m]) > 0.8 * veil_pool_slots and veil_posting == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Over 80% of the prover slots are in use; add provers"

      # Twice the need lets the cluster go on after it has lost half of its provers.
      - alert: ProversTooFew
        expr: veil:prover_slots_needed > max(veil_pool_slots and veil_posting == 1) / 2
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: 'The load needs {{ $value | printf "%.1f" }} prover slots, which is over half of the pool; add provers'

      - alert: ProofsFailing
        expr: increase(veil_prover_failures_total[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} failed to make a valid proof"

      - alert: ReceiptsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(veil_gateway_receipt_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The p99 wait for a receipt is above 100 ms"

      - alert: LedgerShortOfRoom
        expr: max(veil_ledger_short_of_room) == 1
        labels: { severity: page }
        annotations:
          summary: "The ledger's disks are nearly full, so trades are refused"

      - alert: ClockStepped
        expr: veil_clock_offset_seconds > 2
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The clock of {{ $labels.instance }} has stepped, and its replica has not followed"

      # This also finds a clock that was wrong from its boot. A scrape may take up to its interval.
      - alert: ClockWrong
        expr: abs(veil_time_seconds - timestamp(veil_time_seconds)) > 5
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from that of Prometheus by over 5 s"

      - alert: MemoryLow
        expr: veil_memory_available_bytes < veil_memory_total_bytes / 20
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The machine of {{ $labels.instance }} has under 5% of its memory left"

      # A node fills its caches after a start, so a fall counts only once most of the memory is gone.
      - alert: MemoryFalling
        expr: |
          predict_linear(veil_memory_available_bytes[1h], 6 * 3600) < 0
          and veil_memory_available_bytes < veil_memory_total_bytes / 3
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The machine of {{ $labels.instance }} will run out of memory within six hours"

      # Every receipt waits for a sync on most sequencers.
      - alert: DiskSlow
        expr: rate(veil_replica_log_sync_seconds_sum[2m]) / rate(veil_replica_log_sync_seconds_count[2m]) > 0.05
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} takes over 50 ms to sync its log"

      - alert: DiskLow
        expr: veil_disk_free_bytes < 2 ^ 31
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has under 2 GiB of disk left"

      # The hour's trend is too slow for a disk that something fills in minutes.
      - alert: SuddenDiskUse
        expr: predict_linear(veil_disk_free_bytes[5m], 30 * 60) < 2 ^ 31
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} will be short of disk within half an hour"

      - alert: DiskFilling
        expr: predict_linear(veil_disk_free_bytes[1h], 6 * 3600) < 2 ^ 31
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} will be short of disk within six hours"

      # Copying a year's data to a larger disk takes most of a day.
      - alert: LargerDiskNeeded
        expr: predict_linear(veil_disk_free_bytes[12h], 7 * 24 * 3600) < 2 ^ 31
        for: 6h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} will be short of disk within a week"

      - alert: NoRoomToRecover
        expr: veil_sequencer_recovery_shortfall_bytes > 0 or veil_builder_recovery_shortfall_bytes > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} could not recover from damage or a wipe on its disk"

      # The number is half of the default exit delay. Change it if your chain has another.
      - alert: RecoveryTooLong
        expr: veil:builder_recovery_seconds > 36 * 3600
        labels: { severity: page }
        annotations:
          summary: "A builder would need half of the exit delay to read the chain, so losing all of them could freeze it"

      - alert: OperatorFundsFalling
        expr: predict_linear(veil_ledger_operator_funds[1h], 24 * 3600) < 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The operator will be unable to pay for posts within a day"
