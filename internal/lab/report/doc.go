// Package report holds the outcome of a run, and writes it as JSON and as a table.
//
// Times are in ms, and shares from 0 to 1. A distribution is {p50, p99, p999, max, count}, and a quantile that falls on a
// miss is null. docs/lab.md defines the figures. These names are fixed:
//
//	valid, invalid_reason
//	relays, attendees, senders            as really run
//	promises.NAME                         {checked, violations, examples[]}; with checked = 0 it prints "not exercised"
//	switch_excess_ms, switch_wait_ms, switch_floor_ms, switch_other_wait_ms     distributions
//	switch_misses                         count, among the samples of switch_excess_ms
//	frozen_share, frozen_other_share      distributions over attendees
//	stage_delay_excess_ms, tile_delay_excess_ms, squeeze_recover_ms     distributions
//	join_ms, join_excess_ms, ack_ms, ack_excess_ms     distributions
//	resume_surviving_ms, resume_displaced_ms     distributions over the streams that froze
//	resume_stage_ms                       the same over stages and sound alone, surviving and displaced together
//	drain_gap_surviving_ms, drain_gap_displaced_ms   each slot's longest wait for a frame after a drain
//	asked_layer_share, delivered_packets, delivered_gbps
//	refused                               joins refused
//	client_overhead                       bytes sent to clients, over the media bytes that they handed up
//	keyframe_min_gap_ms, keyframes_per_s_max, sender_nacks_per_s_max
//	trunk_overhead, trunk_unneeded_share, trunk_peak_mbps, trunk_copies_in_faults, trunk_control_kbps_max
//	switch_all_excess_ms                  distribution
//	asked_layer_all_share, stage_all_share, frozen_seconds, load_spread_start, load_spread_end
//	events[]                              {what, at_s, ended_s, frozen_seconds, stage_all_share}, in the order of their starts
//	changes_refused, sessions_ended, dials_per_attendee_max, abroad_mbps_max, abroad_end_share
//	office_stage_share_min, office_sound_lost_max, office_overhead_max
//	relay_cpu_cores, relay_rss_mb_max, attendees_per_core, lab_cpu_cores
//
// Other fields help to find a cause:
//
//   - figures_do_not_count: why they do not, if so.
//   - timeline: each start and end of a fault, with its victim. One during the joins has a negative time.
//   - switches, switch_keyframes, switch_stages_ms, switch_slowest_stages_ms: where switches spent their time.
//   - hand_ack_ms, dials_of_one_attendee_max: the wait for a raised hand's acknowledgement, and the worst attendee's dials
//     in 10 s.
//   - views, offices, trunks, relay_detail, hosts: figures for each of those.
//   - browsers: Chromium's figures, by when each frame arrived and when it was shown, and for each.
//   - *_other_*, base_served_fitting_share: figures of thin last miles, and of those with room for their base layers.
//   - *_live_delay_excess_ms: delay without keyframes and replays.
//   - sessions_out_of_reach: violations of acks_survive that are needless refusals, and not wrong answers.
//   - trunk_bytes_after_faults: what each trunk was offered in the 3 s after each event began or ended, how much of that was
//     copies, and what the rate before would have made.
//   - trunk_parity_budget_used_max, unasked_packets, second_arrivals: waste that breaks no promise.
//   - shaper_lag_ms, shaper_cpu_cores, crowd: how well the lab kept up.
package report
