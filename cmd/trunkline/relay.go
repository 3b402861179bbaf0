package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"reflect"
	"runtime/debug"
	"sync"
	"syscall"

	"trunkline/internal/config"
	"trunkline/internal/relay"
	"trunkline/internal/sys/hugepages"
	"trunkline/internal/sys/logs"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/sys/threads"
)

// relayHugeBytes is the heap of a relay with some hundreds of attendees.
const relayHugeBytes = 96 << 20

// relayGCPercent is low because most of the heap is packet bytes, which cost the collector little.
const relayGCPercent = 50

type relayCommand struct {
	Config   string    `placeholder:"FILE" help:"The cluster file."`
	Name     string    `required:"" help:"Which of the file's relays this is, or the name under which it joins."`
	SpareDir string    `env:"TRUNKLINE_SPARE_DIR" placeholder:"DIR" help:"Where to keep a copy of the list of members, in case the data directory is lost (default: beside the cluster file)."`
	Joining  joinFlags `embed:"" group:"For a relay that no file lists"`
	logFlags
}

type logFlags struct {
	LogLevel  slog.Level `default:"info" help:"One of debug, info, warn, error."`
	LogFormat string     `default:"text" enum:"text,json" help:"One of ${enum}."`
}

func (c *relayCommand) Run(ctx context.Context) (err error) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	start, err := c.prepare(nil)
	if err != nil {
		return exitError{exitBadInput, err}
	}
	hugepages.Prefer(relayHugeBytes)
	signal.Ignore(syscall.SIGPIPE) // or the relay ends with its log's reader
	log, flush := logs.New(os.Stderr, c.format)
	defer func() {
		if !flush() {
			err = errors.Join(err, errors.New("records of visits are lost, since the log cannot be written"))
		}
	}()
	running, err := c.startOrReload(ctx, start, hangups, log)
	if errors.Is(err, context.Canceled) {
		return exitError{0, fmt.Errorf("%s has stopped before it joined", c.Name)}
	} else if err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(relayGCPercent)
	}
	running.OwnProcess()
	go threads.Follow(ctx, running.Loops, running.Quotas(), running.Contended)
	go func() {
		for range hangups {
			c.answer(log, running.DataDir(), c.reload(running))
		}
	}()
	return running.Run(ctx)
}

type starter func(context.Context, *slog.Logger) (*relay.Relay, error)

// startOrReload has a relay that waits, for its disk or to join, begin again at each reload.
func (c *relayCommand) startOrReload(ctx context.Context, start starter, hangups chan os.Signal, log *slog.Logger) (*relay.Relay, error) {
	for {
		try, stop := context.WithCancel(ctx)
		var watching sync.WaitGroup
		watching.Go(func() {
			select {
			case <-try.Done():
			case hangup := <-hangups:
				stop()
				select {
				case hangups <- hangup: // it is yet to be answered
				default:
				}
			}
		})
		running, err := start(try, log)
		stop()
		watching.Wait()
		waiting, waited := errors.AsType[relay.Unstarted](err)
		if !waited || !errors.Is(err, context.Canceled) || ctx.Err() != nil || len(hangups) == 0 {
			return running, err
		}
		<-hangups
		fresh, err := c.prepare(waiting.Check)
		c.answer(log, waiting.DataDir(), err)
		if err == nil {
			log.Info("reloaded", "relay", c.Name)
			start = fresh
		}
	}
}

func (c *relayCommand) answer(log *slog.Logger, dataDir string, refusal error) {
	if refusal != nil {
		log.Error("the cluster file is refused, and the relay runs on as it was", "relay", c.Name, "cause", refusal)
	}
	if dataDir != "" {
		go answerReload(dataDir, refusal) // the disk may hang
	}
}

func (c *logFlags) format(out io.Writer) slog.Handler {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.NewJSONHandler(out, options)
	}
	return slog.NewTextHandler(out, options)
}

// prepare checks what can be checked before the relay starts. check may be nil.
func (c *relayCommand) prepare(check func(*config.Cluster) error) (start starter, err error) {
	var cluster *config.Cluster
	if c.Config != "" {
		cluster, err = config.Load(c.Config)
	}
	if cluster != nil {
		cluster.SetSpareDir(c.SpareDir)
	}
	if cluster != nil && err == nil && check != nil {
		err = check(cluster)
	}
	switch {
	case err != nil:
		return nil, err
	case !reflect.ValueOf(c.Joining).IsZero():
		j, err := c.Joining.joiner(c.Name, cluster)
		return func(ctx context.Context, log *slog.Logger) (*relay.Relay, error) { return join(ctx, j, log) }, err
	case cluster == nil:
		return nil, errors.New("give --config, or have the relay join with --region, --join and --key-file")
	}
	self, err := cluster.Relay(c.Name)
	if err != nil {
		return nil, fmt.Errorf("%w (with --region it would join)", err)
	}
	return func(ctx context.Context, log *slog.Logger) (*relay.Relay, error) {
		return relay.StartListed(ctx, schedule.System, cluster, c.Name, log)
	}, self.Unresolved
}

func (c *relayCommand) reload(running *relay.Relay) error {
	if c.Config == "" {
		keys, err := config.ReadKeys(c.Joining.KeyFile)
		if err != nil {
			return err
		}
		return running.ReloadKeys(keys)
	}
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	return running.Reload(cluster)
}
