package verify

import "slices"

// listUnmeasured returns Metrics.Unmeasured, in order of name.
func (r *run) listUnmeasured(ackDelays *histogram) (names []string) {
	clients := &r.clients
	for samples, metricNames := range map[*histogram][]string{
		&clients.JoinAnswer:   {"join_answer_p99_s"},
		&clients.Wait:         {"wait_p99_s"},
		&clients.FirstSegment: {"first_segment_p99_s"},
		&clients.Delivery:     {"delivery_p99_s", "delivery_worst_s"},
		&clients.PartDelay:    {"part_delay_p50_s", "part_delay_p99_s", "part_delay_worst_s"},
		&clients.HLSPartDelay: {"hls_part_delay_p99_s"},
		&clients.FirstPart:    {"first_part_p99_s"},
		&clients.FirstPicture: {"first_picture_p50_s", "first_picture_p95_s"},
		ackDelays:             {"ack_p99_s"},
	} {
		if !slices.ContainsFunc(samples.Counts, func(count int64) bool { return count > 0 }) {
			names = append(names, metricNames...)
		}
	}
	if clients.Counters.EstimatedWaits == 0 {
		names = append(names, "accurate_estimate_share")
	}
	if r.countSiteBytes() == 0 {
		names = append(names, "site_bits_ratio")
	}
	slices.Sort(names)
	return names
}
