# For `promtool test rules`. West is healthy throughout. East is too until minute 40, and then has every trouble.
rule_files: [../../../deploy/prometheus/alerts.yaml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="trunkline",instance="east-1"}', values: 1x39 0x40}
      - {series: 'up{job="trunkline",instance="west-1"}', values: 1x80}
      - {series: 'trunkline_ready{relay="east-1"}', values: 1x39 0x40}
      - {series: 'trunkline_ready{relay="east-2"}', values: 1x80}
      - {series: 'trunkline_shards_responsive{relay="east-2"}', values: 1x39 0x40}
      - {series: 'trunkline_fault{relay="east-1",kind="grey"}', values: 0x39 1x40}
      - {series: 'trunkline_relays_unreachable{relay="east-1"}', values: 0x39 2x40}
      - {series: 'trunkline_trunk_gateway{region="east",to="west",relay="east-1"}', values: 1x39 0x40}
      - {series: 'trunkline_trunk_gateway{region="east",to="west",relay="east-2"}', values: 0x80}
      - {series: 'trunkline_trunk_gateway{region="west",to="east",relay="west-1"}', values: 1x80}
      - {series: 'trunkline_trunk_shed_streams{region="east",to="west",layer="low"}', values: 0x39 1x40}
      - {series: 'trunkline_trunk_loss_ratio{region="east",to="west"}', values: 0.01x39 0.08x40}
      - {series: 'trunkline_load_ratio{relay="east-1"}', values: 0.5x39 0.75x40}
      - {series: 'trunkline_load_ratio{relay="east-2"}', values: 0.5x80}
      - {series: 'trunkline_attendees{relay="east-2"}', values: 800x39 950x40}
      - {series: 'trunkline_attendees{region="east"}', values: 2000x80}
      - {series: 'trunkline_attendees_frozen{region="east"}', values: 10x39 80x40}
      - {series: 'trunkline_attendees_on_full_lines{region="east"}', values: 0x39 12x40}
      - {series: 'trunkline_office_relays{relay="east-1",office="berlin"}', values: 1x39 0x40}
      - {series: 'trunkline_office_relays{relay="east-1",office="lyon"}', values: 0x80}
      - {series: 'trunkline_office_relays{relay="east-2",office="lyon"}', values: 2x80}
      - {series: 'trunkline_office_shed_streams{relay="east-2",office="lyon"}', values: 0x39 1x40}
      - {series: 'trunkline_senders_failing{relay="east-1"}', values: 0x39 1x40}
      - {series: 'trunkline_attendees_limit{relay="east-2"}', values: 1000x80}
      - {series: 'trunkline_refusals_total{region="east",reason="no_quorum"}', values: 0x39 5+5x40}
      - {series: 'trunkline_refusals_total{region="west",reason="bad_token"}', values: 0+5x80}
      - {series: 'trunkline_socket_dropped_packets_total{relay="east-1",socket="media"}', values: 0+60x39 9000+6000x40}
      - {series: 'trunkline_config_epoch{relay="east-1"}', values: 1x39 2x40}
      - {series: 'trunkline_config_epoch{relay="west-1"}', values: 1x80}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[39m])', eval_time: 39m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 75m
        exp_samples:
          - {labels: '{alertname="TrunklineRelayDown"}', value: 1}
          - {labels: '{alertname="TrunklineRelayNotReady"}', value: 2}
          - {labels: '{alertname="TrunklineRelayFaulty"}', value: 1}
          - {labels: '{alertname="TrunklineClusterIncomplete"}', value: 1}
          - {labels: '{alertname="TrunklineTrunkDown"}', value: 1}
          - {labels: '{alertname="TrunklineTrunkShedding"}', value: 1}
          - {labels: '{alertname="TrunklineTrunkSheddingBaseLayers"}', value: 1}
          - {labels: '{alertname="TrunklineTrunkLossy"}', value: 1}
          - {labels: '{alertname="TrunklineRelayNearlyFull"}', value: 2}
          - {labels: '{alertname="TrunklinePicturesFrozen"}', value: 1}
          - {labels: '{alertname="TrunklineSharedLineFull"}', value: 1}
          - {labels: '{alertname="TrunklineOfficeRelayDown"}', value: 1}
          - {labels: '{alertname="TrunklineOfficeLineShedding"}', value: 1}
          - {labels: '{alertname="TrunklineUploadFailing"}', value: 1}
          - {labels: '{alertname="TrunklineSessionsNotSaved"}', value: 1}
          - {labels: '{alertname="TrunklineSocketDrops"}', value: 1}
          - {labels: '{alertname="TrunklineClusterFilesDiffer"}', value: 1}
