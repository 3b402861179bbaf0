# Alert rules for relays that are scraped as the job "trunkline".
groups:
  - name: trunkline
    rules:
      - alert: TrunklineRelayDown
        expr: up{job="trunkline"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped. It is down, or the scraper's token has expired."
      - alert: TrunklineRelayNotReady
        expr: trunkline_ready == 0 or trunkline_shards_responsive == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.relay }} cannot serve joins. `trunkline status` says why."
      - alert: TrunklineDiskFailing
        expr: trunkline_disk_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.relay }} cannot save. `trunkline status` has the error."
      - alert: TrunklineRelayFaulty
        expr: max_over_time(trunkline_fault[1m]) == 1
        for: 90s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.relay }} has the fault {{ $labels.kind }}. `trunkline status` has the evidence."
      - alert: TrunklineClusterIncomplete
        expr: max(trunkline_relays_unreachable) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Some relay has no path to {{ $value }} others."
      - alert: TrunklineTrunkDown
        expr: sum by (region, to) (trunkline_trunk_gateway) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No relay runs the trunk from {{ $labels.region }} to {{ $labels.to }}."
      - alert: TrunklineTrunkShedding
        expr: sum by (region, to) (trunkline_trunk_shed_streams) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The trunk from {{ $labels.region }} to {{ $labels.to }} has no room for {{ $value }} streams."
      - alert: TrunklineTrunkSheddingBaseLayers
        expr: sum by (region, to) (trunkline_trunk_shed_streams{layer="low"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Attendees beyond the trunk from {{ $labels.region }} to {{ $labels.to }} get nothing of some senders."
      - alert: TrunklineTrunkLossy
        expr: max by (region, to) (trunkline_trunk_loss_ratio) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The trunk from {{ $labels.region }} to {{ $labels.to }} loses {{ $value | humanizePercentage }} of its packets."
      - alert: TrunklineRelayNearlyFull
        expr: trunkline_load_ratio > 0.7 or trunkline_attendees / trunkline_attendees_limit > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.relay }} will soon refuse joins."
      - alert: TrunklinePicturesFrozen
        expr: sum by (region) (trunkline_attendees_frozen) > 4 and sum by (region) (trunkline_attendees_frozen) / sum by (region) (trunkline_attendees) > 0.01
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Pictures are frozen for {{ $value }} attendees in {{ $labels.region }}. They may share a line, or a sender's may be failing."
      - alert: TrunklineSharedLineFull
        expr: sum by (region) (trunkline_attendees_on_full_lines) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} attendees in {{ $labels.region }} lack pictures on a shared line. `trunkline status` names it. It needs more capacity, or a relay behind it."
      - alert: TrunklineOfficeRelayDown
        expr: max by (office) (trunkline_office_relays) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Office {{ $labels.office }} has no relay running, so each viewer there takes a copy through its line."
      - alert: TrunklineOfficeLineShedding
        expr: sum by (office) (trunkline_office_shed_streams) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The line of office {{ $labels.office }} has no room for {{ $value }} streams, even as one copy."
      - alert: TrunklineUploadFailing
        expr: trunkline_senders_failing > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A sender's media does not reach {{ $labels.relay }}. `trunkline status` says whose."
      - alert: TrunklineSessionsNotSaved
        expr: sum by (region) (rate(trunkline_refusals_total{reason="no_quorum"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Requests in {{ $labels.region }} find no majority of disks."
      - alert: TrunklineSocketDrops
        expr: rate(trunkline_socket_dropped_packets_total[5m]) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.socket }} socket of {{ $labels.relay }} overflows. Raise net.core.rmem_max, or add CPU."
      - alert: TrunklineClusterFilesDiffer
        expr: max(trunkline_config_epoch) != min(trunkline_config_epoch)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The relays run on cluster files of different epochs.
