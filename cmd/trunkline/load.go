package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/inspect"
	"trunkline/internal/config"
	"trunkline/internal/lab/crowd"
	"trunkline/internal/lab/report"
	"trunkline/internal/lab/runner"
	"trunkline/internal/lab/scenario"
)

// Bounds that catch a slip of the finger.
const (
	maxLoadSenders = 200
	// loadJoinRate is far below what one relay admits each second.
	loadJoinRate = 200
)

type loadCommand struct {
	accessFlags
	KeyFile   string        `placeholder:"FILE" help:"The cluster key, in place of a token."`
	Meeting   string        `placeholder:"NAME" help:"A name under which several machines fill one meeting. Each one's viewers watch its own senders, with no change of speaker."`
	Region    string        `help:"Use only this region's relays."`
	Attendees int           `default:"100" help:"How many watch, spread evenly over the relays (default ${default})."`
	Senders   int           `default:"4" help:"How many send three layers (default ${default})."`
	Tiles     uint8         `default:"8" help:"How many small pictures each attendee has beside the speaker (default ${default})."`
	PageEvery time.Duration `placeholder:"TIME" help:"Each attendee picks other tiles this often, which its relays must save (default never)."`
	For       time.Duration `default:"30s" placeholder:"TIME" help:"How long after the joins it stops (default ${default})."`
	reportFlags
}

func (c *loadCommand) Run(ctx context.Context, stdout io.Writer) error {
	meeting := cmp.Or(c.Meeting, strings.ToLower(rand.Text()[:8]))
	api, crowdConfig, err := c.prepare(ctx, meeting)
	if err != nil {
		return exitError{report.ExitVoid, err}
	}
	fmt.Fprintln(os.Stderr, describeScenario(crowdConfig.Scenario))
	watching, stopWatching := context.WithCancel(ctx)
	thinnest := make(chan inspect.Line, 1)
	go func() { thinnest <- watchLines(watching, api, admin.LoadPrefix+meeting) }()
	var printed time.Time
	result, err := runner.Aim(ctx, crowdConfig, func(status crowd.Status) {
		if time.Since(printed) >= progressEvery {
			printed = time.Now()
			fmt.Fprintf(os.Stderr, "%d attendees, %d senders, %d refused, %d violations\n", status.Attendees, status.Senders, status.Refused, status.Promises.Violations())
		}
	})
	stopWatching()
	if result == nil {
		return c.conclude(result, err, stdout)
	}
	verdict, code := loadVerdict(result, <-thinnest)
	if err := c.publish(result, result.Figures()+verdict+"\n", stdout); err != nil {
		return exitError{report.ExitVoid, err}
	} else if code != 0 {
		return exitError{code: code}
	}
	return nil
}

func (c *loadCommand) prepare(ctx context.Context, meeting string) (api clusterAPI, prepared crowd.Config, err error) {
	if c.Attendees < 1 || c.Attendees > admin.MaxLoadTokens || c.Senders < 1 || c.Senders > maxLoadSenders || c.For <= 0 || c.For > admin.LongestLoad {
		return api, prepared, fmt.Errorf("give 1 to %d attendees, 1 to %d senders, and a time of up to %v", admin.MaxLoadTokens, maxLoadSenders, admin.LongestLoad)
	}
	api, err = c.access()
	if err != nil {
		return api, prepared, err
	}
	if err := c.truncate(); err != nil {
		return api, prepared, err
	}
	status, err := firstStatus(ctx, api.urls, api.bearer)
	if err != nil {
		return api, prepared, err
	}
	for _, trouble := range status.Troubles() {
		fmt.Fprintln(os.Stderr, "warning:", trouble)
	}
	prepared.Scenario, prepared.URLs, err = c.plan(status)
	if err != nil {
		return api, prepared, err
	}
	var senders, attendees admin.LoadTokens
	ask := func(role token.Role, count int, into *admin.LoadTokens) error {
		return api.call(ctx, http.MethodPost, fmt.Sprintf("/load/-/tokens/%s/%d?meeting=%s", role, count, url.QueryEscape(meeting)), into)
	}
	err = cmp.Or(ask(token.Speaker, c.Senders, &senders), ask(token.Audience, c.Attendees, &attendees))
	prepared.Issued = &crowd.Issued{Senders: senders.Tokens, Attendees: attendees.Tokens, SenderPrefix: senders.Subjects}
	return api, prepared, err
}

func (c *loadCommand) access() (clusterAPI, error) {
	if c.KeyFile != "" {
		key, err := config.ReadKey(c.KeyFile)
		if err != nil {
			return clusterAPI{}, err
		}
		c.Token, err = issueBearer(key, token.Admin)
		if err != nil {
			return clusterAPI{}, err
		}
	}
	api, _, err := c.connect(token.Admin)
	return api, err
}

// plan writes a scenario for the relays that are ready for clients, with the trunks' measured delays.
func (c *loadCommand) plan(status *admin.Status) (*scenario.Scenario, []string, error) {
	var urls []string
	relays, attendees, senders := map[string]int{}, map[string]int{}, map[string]int{}
	var regions, homes []string // homes has each relay's region
	for _, relay := range status.Relays {
		if relay.Health == nil || !relay.Health.Ready || relay.Tiebreaker || c.Region != "" && relay.Region != c.Region {
			continue
		}
		relays[relay.Region]++
		if relays[relay.Region] == 1 {
			regions = append(regions, relay.Region)
		}
		urls, homes = append(urls, config.SignalURL(relay.URL)), append(homes, relay.Region)
	}
	if len(urls) == 0 && c.Region != "" {
		return nil, nil, fmt.Errorf("no relay of a region %q is ready for clients", c.Region)
	} else if len(urls) == 0 {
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
	name, joinOver := "load", time.Second+time.Duration(c.Attendees)*time.Second/loadJoinRate
	mode, switching, paging := "follow", "2s", "never"
	if c.Meeting != "" { // machines would take the floor from each other
		mode, switching = "explicit", "never"
	}
	if c.PageEvery != 0 {
		paging = c.PageEvery.String()
	}
	s, err := scenario.Parse(name, fmt.Appendf(nil, `
duration: %v
regions: %s
trunks: [%s]
meetings: [{name: %s, attendees: %s, senders: %s, join_over: %v, speaker: {every: %s}, views: [{share: 100%%, mode: %s, tiles: %d, page_every: %s}]}]
`, c.For, byRegion(relays), trunks, name, byRegion(attendees), byRegion(senders), joinOver, switching, mode, c.Tiles, paging))
	return s, urls, err
}
