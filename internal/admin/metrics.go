package admin

import (
	"context"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"trunkline/internal/base/inspect"
	"trunkline/internal/sys/udp"
	"trunkline/protocol"
)

// These have a series from the start, so that the first refusal shows as a rise.
var (
	refusalReasons = []protocol.Reason{
		protocol.BadRequest, protocol.BadToken, protocol.Forbidden, protocol.Full, protocol.Overloaded, protocol.Draining,
		protocol.Stranded, protocol.RateLimited, protocol.NoQuorum, protocol.Superseded, protocol.Ended, protocol.TimedOut,
		protocol.Removed, protocol.MeetingEnded,
	}
	slotReasons = []protocol.Reason{
		protocol.TrunkCongested, protocol.LastMileCongested, protocol.Overloaded, protocol.LayerNotSent, protocol.SourceUnknown,
		protocol.SourceUnreachable, protocol.SourceStalled, protocol.SourceStill, protocol.SourceUnconfirmed, protocol.CodecUnsupported,
	}
)

// metricsHandler serves this relay's own metrics. No label names a meeting or a participant.
func (s *Service) metricsHandler() http.HandlerFunc {
	handler := sync.OnceValue(func() http.Handler {
		registry := prometheus.NewRegistry()
		registry.MustRegister(collector{s}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
	})
	return func(w http.ResponseWriter, r *http.Request) { handler().ServeHTTP(w, r) }
}

// collector reads the relay at each scrape. It describes nothing ahead, which Prometheus calls unchecked.
type collector struct{ *Service }

func (collector) Describe(chan<- *prometheus.Desc) {}

// scrape takes the samples of one collection. Each has labels as names and values in turn.
type scrape struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s scrape) add(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	var names, values []string
	for i := 0; i < len(labels); i += 2 {
		names, values = append(names, labels[i]), append(values, labels[i+1])
	}
	s.out <- prometheus.MustNewConstMetric(prometheus.NewDesc("trunkline_"+name, help, names, s.labels), kind, value, values...)
}

func (s scrape) gauge(name, help string, value float64, labels ...string) {
	s.add(prometheus.GaugeValue, name, help, value, labels)
}

func (s scrape) counter(name, help string, value float64, labels ...string) {
	s.add(prometheus.CounterValue, name, help, value, labels)
}

func (s scrape) perLayer(name, help string, counts inspect.PerLayer, labels ...string) {
	for layer, count := range []int{counts.Low, counts.Medium, counts.High} {
		s.gauge(name, help, float64(count), append([]string{"layer", protocol.Layer(layer).String()}, labels...)...)
	}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func (c collector) Collect(out chan<- prometheus.Metric) {
	layout, region := c.Cluster().Layout, 0
	for _, relay := range layout.Relays() {
		if relay.Name == c.Name {
			region = relay.Region
		}
	}
	s := scrape{out, prometheus.Labels{"relay": c.Name, "region": layout.Regions[region].Name}}
	c.collectRelay(s)
	c.collectClients(s)
	c.collectOffices(s)
	ways := c.Backbone.Ways()
	for _, trunk := range layout.Trunks {
		for end, near := range trunk.Between {
			if near == region {
				collectTrunk(s, layout.Regions[trunk.Between[1-end]].Name, ways)
			}
		}
	}
}

func (c collector) collectRelay(s scrape) {
	health := c.health()
	s.gauge("build_info", "Always 1.", 1, "version", health.Version)
	s.gauge("config_epoch", "The epoch of the cluster file that the relay runs on.", float64(health.Epoch))
	s.gauge("ready", "1 while the relay can take a join and save it.", oneIf(health.Ready))
	s.gauge("disk_failing", "1 while its disk fails or hangs.", oneIf(health.DiskFails))
	for _, kind := range inspect.FaultKinds {
		s.gauge("fault", "1 for the gravest thing that the relay finds wrong with itself.", oneIf(health.Fault.Kind == kind), "kind", string(kind))
	}
	s.gauge("load_ratio", "How busy the shards are, as a share of their cores. New sessions are refused above 0.8.", health.Load)
	s.gauge("cpu_shed_step", "0 with CPU to spare. At 1 sends wait for each other, from 2 layers are given up, from 4 tiles, and from 6 stages.", float64(c.Shards.Shed()))
	s.gauge("relays_unreachable", "Members of the cluster to which this relay has no path.", float64(max(0, len(c.Cluster().Relays)-len(c.Backbone.Reachable()))))
	c.collectMembers(s)
	s.gauge("attendees", "Clients that receive.", float64(health.Attendees))
	s.gauge("attendees_limit", "The most that it admits.", float64(c.Cluster().Limits.MaxAttendees))
	s.gauge("senders", "Clients that only send.", float64(health.Senders))
	s.gauge("connecting", "Connections that have no media yet.", float64(health.Connecting))
	for socket, losses := range map[string]inspect.Socket{"link": c.Backbone.Losses(), "media": c.Shards.Losses()} {
		s.counter("socket_dropped_packets_total", "Packets that overflowed a socket's receive buffer.", float64(losses.Dropped), "socket", socket)
		s.counter("socket_unsent_packets_total", "Packets that the kernel refused to send.", float64(losses.Unsent), "socket", socket)
	}
	if drops, err := udp.QueueDrops(); err == nil {
		s.counter("host_queue_dropped_packets_total", "Packets of any program that the queues of this host's interfaces dropped.", float64(drops))
	}
}

func (c collector) collectClients(s scrape) {
	presences, sources := c.Backbone.Presences(), 0
	for _, presence := range presences {
		sources += len(presence.Sources)
	}
	s.gauge("meetings", "Meetings with a client or a source on this relay.", float64(len(presences)))
	s.gauge("sources", "Sources whose home this relay is.", float64(sources))
	refusals := c.Signalling.Refusals()
	for _, reason := range refusalReasons {
		s.counter("refusals_total", "Clients' requests that were refused.", float64(refusals[reason]), "reason", string(reason))
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	tally, err := c.Shards.Tally(ctx)
	s.gauge("shards_responsive", "1 if every shard answered this scrape in time.", oneIf(err == nil))
	if err != nil {
		return
	}
	s.gauge("attendees_frozen", "Attendees of whom some picture stands still or is missing.", float64(tally.Frozen))
	s.gauge("senders_failing", "Senders whose camera has stalled, or whose upload loses a tenth or more.", float64(len(tally.FailingSenders)))
	stopped := 0
	for _, line := range tally.Lines {
		stopped += line.Stopped
		s.gauge("line_viewers", "Attendees behind a line that they are known to share.", float64(line.Viewers), "line", line.Address)
		s.gauge("line_viewers_lowered", "Those of them who get less than they asked for.", float64(line.Lowered), "line", line.Address)
		s.gauge("line_sent_bytes_per_second", "What they were sent in the half second before the scrape.", float64(line.Rate)/8, "line", line.Address)
		s.gauge("line_wanted_bytes_per_second", "What the pictures that they asked for would take.", float64(line.Wanted)/8, "line", line.Address)
	}
	s.gauge("attendees_on_full_lines", "Attendees who lack a picture because a line that they share has no room for it.", float64(stopped))
	s.perLayer("slots_playing", "Streams that clients are being sent.", tally.Playing)
	for _, reason := range slotReasons {
		s.gauge("slots_degraded", "Subscriptions that are not as asked.", float64(tally.Degraded[reason]), "reason", string(reason))
	}
}

func collectTrunk(s scrape, to string, ways []inspect.Way) {
	gateway := false
	for _, way := range ways {
		if way.To != to || gateway {
			continue
		}
		gateway = true
		s.gauge("trunk_sent_bytes_per_second", "What the gateway sent in the half second before the scrape.", float64(way.Rate)/8, "to", to)
		s.gauge("trunk_loss_ratio", "The share of its packets that the trunk loses.", way.Loss, "to", to)
		s.gauge("trunk_rtt_seconds", "The trunk's smoothed round trip.", way.RTT/1000, "to", to)
		s.perLayer("trunk_streams", "Streams that cross the trunk.", way.Carried, "to", to)
		s.perLayer("trunk_shed_streams", "Streams that are wanted, and have no room on the trunk.", way.Shed, "to", to)
		if way.Capacity > 0 {
			s.gauge("trunk_capacity_bytes_per_second", "The estimate, once the trunk has shown a limit.", float64(way.Capacity)/8, "to", to)
		}
	}
	s.gauge("trunk_gateway", "1 on the relay that runs its region's end of a trunk.", oneIf(gateway), "to", to)
}
