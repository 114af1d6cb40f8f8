# Prometheus alert rules for one cluster. docs/monitoring.md says what to do about each.
groups:
  - name: piton
    rules:
      - alert: PitonNodeDown
        expr: up{job="piton"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: PitonNoLeader
        expr: sum(piton_raft_state{state="leader"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No store leads, so lands and reads of main fail."
      - alert: PitonNodeNotReady
        expr: piton_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is not ready."
      - alert: PitonFrequentElections
        expr: max(delta(piton_raft_term[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "The stores keep changing leader."
      - alert: PitonStoreBehind
        expr: scalar(max(piton_sequence{role="store"})) - piton_sequence{role="store"} > 10000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is {{ $value }} changesets behind."
      - alert: PitonFeedLag
        expr: piton_feed_lag > 1000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The feed of {{ $labels.node }} is {{ $value }} changesets behind."
      - alert: PitonUnavailableAnswers
        expr: sum by (node) (rate(piton_requests_total{status="503"}[5m])) / sum by (node) (rate(piton_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} answers {{ $value | humanizePercentage }} of requests with 503."
      - alert: PitonShedding
        expr: sum by (node, class) (rate(piton_shed_requests_total[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} sheds {{ $labels.class }} requests."
      - alert: PitonSlowReadsOfMain
        expr: histogram_quantile(0.99, sum by (region, le) (rate(piton_request_duration_seconds_bucket{role="host",endpoint=~"GET /v1/main|POST /v1/rpc/read-main(-bundle)?"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Reads of main in region {{ $labels.region }} have a p99 of {{ $value | humanizeDuration }}."
      - alert: PitonSlowLands
        expr: histogram_quantile(0.99, sum by (le) (rate(piton_request_duration_seconds_bucket{role="host",endpoint=~"POST /v1/(rpc/)?land"}[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Lands have a p99 of {{ $value | humanizeDuration }}."
      - alert: PitonLowHitRate
        expr: sum by (node) (rate(piton_cache_lookups_total{role="region",result="miss"}[30m])) / sum by (node) (rate(piton_cache_lookups_total{role="region"}[30m])) > 0.2
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} misses {{ $value | humanizePercentage }} of lookups."
      - alert: PitonDiskLow
        expr: piton_disk_free_bytes{role="store"} / piton_disk_size_bytes < 0.15
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has {{ $value | humanizePercentage }} of its disk free."
      - alert: PitonBucketLag
        expr: piton_bucket_lag_seconds > 10 or piton_bucket_unreachable > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} does not keep the bucket current."
      - alert: PitonBucketDamage
        expr: piton_bucket_damaged_segments > 0
        labels: {severity: warning}
        annotations:
          summary: "The bucket's older log has {{ $value }} damaged or missing parts."
      - alert: PitonDamagedPack
        expr: piton_packs_damaged_files > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has {{ $value }} damaged files of old history."
      - alert: PitonDiskAtReserve
        expr: piton_disk_free_bytes < piton_disk_reserve_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} is below its disk reserve, and refuses writes."
      - alert: PitonGitIdsDiverged
        expr: piton_git_diverged > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The Git ids of {{ $labels.node }} differ from the other stores', so it refuses them."
      - alert: PitonBackgroundFailures
        expr: increase(piton_background_failures_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Background work of {{ $labels.node }} has failed unexpectedly."
      - alert: PitonClockSkew
        expr: abs(piton_clock_skew_seconds) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.node }} differs from the other stores' by {{ $value | humanizeDuration }}."
      - alert: PitonCertificateExpiring
        expr: piton_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.kind }} certificate of {{ $labels.node }} expires in {{ $value | humanizeDuration }}."
