package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/lab/crowd"
	"trunkline/internal/lab/report"
	"trunkline/internal/lab/runner"
	"trunkline/internal/lab/scenario"
)

// Bounds that catch a slip of the finger.
const (
	maxLoadAttendees = 50_000
	maxLoadSenders   = 200
	longestLoad      = time.Hour
	// loadJoinRate is far below what one relay admits each second.
	loadJoinRate = 200
)

type loadCommand struct {
	Config    string        `xor:"url,key" placeholder:"FILE" help:"The cluster file."`
	URL       string        `xor:"url" help:"Any relay's URL, if there is no cluster file here."`
	KeyFile   string        `xor:"key" placeholder:"FILE" help:"The cluster key, with --url."`
	Attendees int           `default:"100" help:"How many watch, spread evenly over the relays (default ${default})."`
	Senders   int           `default:"4" help:"How many send three layers (default ${default})."`
	Tiles     uint8         `default:"8" help:"How many small pictures each attendee has beside the speaker (default ${default})."`
	PageEvery time.Duration `placeholder:"TIME" help:"Each attendee picks other tiles this often, which its relays must save (default never)."`
	For       time.Duration `default:"30s" placeholder:"TIME" help:"How long after the joins it stops (default ${default})."`
	reportFlags
}

func (c *loadCommand) Run(ctx context.Context, stdout io.Writer) error {
	crowdConfig, err := c.prepare(ctx)
	if err != nil {
		return exitError{report.ExitVoid, err}
	}
	fmt.Fprintln(os.Stderr, describeScenario(crowdConfig.Scenario))
	var printed time.Time
	result, err := runner.Aim(ctx, crowdConfig, func(status crowd.Status) {
		if time.Since(printed) >= progressEvery {
			printed = time.Now()
			fmt.Fprintf(os.Stderr, "%d attendees, %d senders, %d refused, %d violations\n", status.Attendees, status.Senders, status.Refused, status.Promises.Violations())
		}
	})
	return c.conclude(result, err, stdout)
}

func (c *loadCommand) prepare(ctx context.Context) (prepared crowd.Config, err error) {
	if c.Attendees < 1 || c.Attendees > maxLoadAttendees || c.Senders < 1 || c.Senders > maxLoadSenders || c.For <= 0 || c.For > longestLoad {
		return prepared, fmt.Errorf("give 1 to %d attendees, 1 to %d senders, and a time of up to %v", maxLoadAttendees, maxLoadSenders, longestLoad)
	}
	urls, key, err := c.access()
	if err != nil {
		return prepared, err
	}
	if err := c.truncate(); err != nil {
		return prepared, err
	}
	bearer, err := token.IssueAdmin(key, token.Read, time.Now().Add(longestLoad))
	if err != nil {
		return prepared, err
	}
	status, err := firstStatus(ctx, urls, bearer)
	if err != nil {
		return prepared, err
	}
	for _, trouble := range status.Troubles() {
		fmt.Fprintln(os.Stderr, "warning:", trouble)
	}
	prepared = crowd.Config{Key: key}
	prepared.Scenario, prepared.URLs, err = c.plan(status)
	return prepared, err
}

func (c *loadCommand) access() (urls []string, key cluster.Key, err error) {
	if c.Config == "" {
		if c.URL == "" || c.KeyFile == "" {
			return nil, key, errors.New("give --config, or --url and --key-file")
		}
		key, err = config.ReadKey(c.KeyFile)
		return []string{strings.TrimSuffix(c.URL, "/")}, key, err
	}
	described, err := config.Load(c.Config)
	if err != nil {
		return nil, key, err
	}
	for _, relay := range described.Relays {
		urls = append(urls, relay.HTTP.URL)
	}
	return urls, described.Key, nil
}

// plan writes a scenario for the relays that are ready, with the trunks' measured delays. The
// meeting's name is new, so that the crowd enters nobody's real one.
func (c *loadCommand) plan(status *admin.Status) (*scenario.Scenario, []string, error) {
	var urls []string
	relays, attendees, senders := map[string]int{}, map[string]int{}, map[string]int{}
	var regions, homes []string // homes has each relay's region
	for _, relay := range status.Relays {
		if relay.Health == nil || !relay.Health.Ready {
			continue
		}
		relays[relay.Region]++
		if relays[relay.Region] == 1 {
			regions = append(regions, relay.Region)
		}
		urls, homes = append(urls, config.SignalURL(relay.URL)), append(homes, relay.Region)
	}
	if len(urls) == 0 {
		return nil, nil, errors.New("no relay is ready")
	}
	for i := range c.Attendees {
		attendees[homes[i%len(homes)]]++
	}
	for i := range c.Senders {
		senders[regions[i%len(regions)]]++
	}
	byRegion := func(counts map[string]int) (text string) {
		for _, region := range regions {
			text += fmt.Sprintf("%q: %d, ", region, counts[region])
		}
		return "{" + text + "}"
	}
	var trunks string
	for _, trunk := range status.Trunks {
		if a, b := trunk.Between[0], trunk.Between[1]; len(trunk.Ways) > 0 && relays[a] > 0 && relays[b] > 0 {
			trunks += fmt.Sprintf("{between: [%q, %q], delay: %.0fms}, ", a, b, trunk.Ways[0].RTT/2)
		}
	}
	name, joinOver := "load-"+strings.ToLower(rand.Text()[:8]), time.Second+time.Duration(c.Attendees)*time.Second/loadJoinRate
	paging := "never"
	if c.PageEvery != 0 {
		paging = c.PageEvery.String()
	}
	s, err := scenario.Parse(name, fmt.Appendf(nil, `
duration: %v
regions: %s
trunks: [%s]
meetings: [{name: %s, attendees: %s, senders: %s, join_over: %v, views: [{share: 100%%, mode: follow, tiles: %d, page_every: %s}]}]
`, c.For, byRegion(relays), trunks, name, byRegion(attendees), byRegion(senders), joinOver, c.Tiles, paging))
	return s, urls, err
}
