# Prometheus alert rules, for nodes that are scraped as the job `tollgate`. They assume epochs of 10 minutes or less.
# A `critical` alert needs someone now.
groups:
  - name: tollgate-nodes
    rules:
      - alert: NodeDown
        expr: up{job="tollgate"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Read its log, and start it again."

  - name: tollgate-validators
    rules:
      - alert: ValidatorUnreachable
        expr: avg by (member) (tollgate_validator_member_reachable) <= 0.5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The others do not hear validator {{ $labels.member }}. Tell its operator, or evict it."
      - alert: NoFaultToSpare
        expr: max(tollgate_validator_spare_faults) <= 0 and min(tollgate_validator_unreachable_members) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "So many validators are down that the ledger cannot bear another."
      - alert: LedgerHalted
        expr: max(changes(tollgate_validator_height[2m])) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No block is being made. Each validator's /health says why."
      - alert: EpochsNotSettling
        expr: max(changes(tollgate_validator_settled_epochs[15m])) == 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "No epoch has settled for half an hour, so no relay is being paid."
      - alert: ValidatorUnhealthy
        expr: tollgate_validator_healthy == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not serving the ledger. Its /health says why."
      - alert: WitnessBehind
        # Witnesses that halt the ledger fall no further behind.
        expr: >
          min by (witness) (tollgate_validator_witness_lag_blocks) > 100
          or min by (witness) (tollgate_validator_witness_lag_blocks) > 0
          and on () max(changes(tollgate_validator_height[2m])) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Witness {{ $labels.witness }} has stopped cosigning. A third of them halt the ledger."
      - alert: BackupMissing
        expr: max(tollgate_validator_backup_height) == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "No validator has a backup of this log. Run `tollgate validator backup`, or enable its timer."
      - alert: BackupStale
        expr: tollgate_validator_backup_age_seconds > 3600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The backup of {{ $labels.instance }} is over an hour old. Read the log of its timer."
      - alert: BackupOlderThanCopies
        # With no backup, the height is 0, and the copies must reach back to the first block.
        expr: tollgate_witness_oldest_copy > on () group_left () max(tollgate_validator_backup_height) + 1
        for: 20m
        labels: { severity: critical }
        annotations:
          summary: >-
            The copies of witness {{ $labels.instance }} do not reach back to any backup, so losing the validators'
            disks could lose the ledger. Back up now and more often, or give it more disk.
      - alert: WitnessDropsCopies
        expr: tollgate_witness_dropped_uncovered == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: >-
            Witness {{ $labels.instance }} is out of room, and deletes blocks that too few backups cover. Have over a
            third of the validators back up now, or give it more disk or `max_copy_bytes`.
      - alert: UpgradeDue
        expr: tollgate_validator_upgrade_due == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} will stop at the announced switch. Its /health has the date."
      - alert: ValidatorOverloaded
        expr: >-
          sum by (instance) (rate(tollgate_validator_replies_total{result=~"busy|mint_behind"}[5m]))
          > 0.1 * sum by (instance) (rate(tollgate_validator_replies_total[5m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} turns away over a tenth of its requests."
      - alert: RelaysVanishing
        expr: max(tollgate_validator_known_relays) < 0.5 * max(max_over_time(tollgate_validator_known_relays[1h]))
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Over half of the relays have left the directory within an hour."

  - name: tollgate-users
    rules:
      # Relays report every 30 s. One liar can hide a fall in the sum of their traffic, but not in their number.
      - record: tollgate:usage
        expr: max(tollgate_validator_user_traffic_bps)
        labels: { of: traffic }
      - record: tollgate:usage
        expr: max(tollgate_validator_relays_with_users)
        labels: { of: relays }
      - record: tollgate:usage
        expr: max by (country) (tollgate_validator_users)
        labels: { of: country }
      # A lower quartile, so that neither a burst's end nor a night is a fall.
      - record: tollgate:usage:day
        expr: quantile_over_time(0.25, tollgate:usage[1d] offset 3m)
      # The same, but it keeps its last value from a fall until both series above are back to a quarter of that. So a
      # blackout never becomes the usual level. It begins after 3 hours of history. To accept a lasting fall, give this
      # series another name throughout this file.
      - record: tollgate:usage:usual
        expr: >-
          (
            last_over_time(tollgate:usage:usual[7d])
            unless (
              tollgate:usage >= 0.25 * last_over_time(tollgate:usage:usual[7d])
              and tollgate:usage:day >= 0.25 * last_over_time(tollgate:usage:usual[7d])
            )
          )
          or (tollgate:usage:day and tollgate:usage offset 3h)
      - alert: UsersCutOff
        expr: >-
          count(
            tollgate:usage{of!="country"} < 0.25 * quantile_over_time(0.25, tollgate:usage[30m] offset 3m)
            or tollgate:usage{of!="country"} < 0.25 * (tollgate:usage:usual or tollgate:usage:day)
          )
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: >-
            Users' traffic has fallen by over three quarters. See the explorer for the countries and the blocked relays,
            and check that the mirrors can be reached.
      - alert: CountryCutOff
        expr: >-
          (tollgate:usage:usual{of="country"} or tollgate:usage:day{of="country"}) >= 200
          unless tollgate:usage >= 0.25 * (tollgate:usage:usual or tollgate:usage:day)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Over three quarters of the users in {{ $labels.country }} are gone. Their relays may be blocked."

  - name: tollgate-relays
    rules:
      - alert: RelayNotEarning
        expr: tollgate_relay_healthy == 0 unless tollgate_relay_resting == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} needs attention. `tollgate relay status` says why."
      - alert: RelayBlocked
        expr: tollgate_relay_blocked == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Users cannot reach {{ $labels.instance }}. A new IP address usually mends that."
      - alert: RelayScoreLow
        expr: tollgate_relay_score_bps < 0.5 * tollgate_relay_claim_bps unless tollgate_relay_resting == 1
        for: 45m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} scores under half of its claim. `tollgate relay explain` says why."

  - name: tollgate-probers
    rules:
      - alert: ProberIdle
        expr: changes(tollgate_prober_epoch[15m]) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has planned no epoch for half an hour. Its /health says why."

  - name: tollgate-exchanges
    rules:
      - alert: ExchangeHeldUp
        expr: tollgate_exchange_healthy == 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is held up, and can lose money within 3 hours. Its /health says why."
