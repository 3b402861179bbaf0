package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/report"
	"trunkline/internal/lab/runner"
	"trunkline/internal/lab/scenario"
)

// hostPort is just below the ports of the lab's relays.
const hostPort = 11999

type hostFlags struct {
	Hosts  []string `and:"hosts" placeholder:"HOST[:PORT]" help:"Share the run among these machines. Each runs the same command with its own --index."`
	Index  *int     `and:"hosts" placeholder:"N" help:"This machine's place in --hosts, from 0."`
	Record string   `and:"hosts" placeholder:"FILE" help:"Where to write what this machine saw, for lab merge."`

	Outside map[string]netip.AddrPort `mapsep:"," placeholder:"RELAY=IP:PORT" help:"Relays that you run and crash yourself, on other machines. Needs --hosts and --keep."`
}

func (f *hostFlags) check(files reportFlags) error {
	switch {
	case f.Index == nil && len(f.Outside) > 0:
		return errors.New("--outside needs --hosts")
	case f.Index == nil:
		return nil
	case *f.Index < 0 || *f.Index >= len(f.Hosts):
		return fmt.Errorf("--index is %d, but --hosts names %d and counts from 0", *f.Index, len(f.Hosts))
	case files != reportFlags{}:
		return errors.New("with --hosts the report comes from lab merge: give it --report and --html")
	}
	return os.WriteFile(f.Record, nil, 0o666) // so that no older record is taken for this one
}

func (f *hostFlags) members(ctx context.Context) (hosts.Members, error) {
	members := hosts.Members{Self: *f.Index}
	for _, host := range f.Hosts {
		address, err := resolveHost(ctx, host)
		if err == nil && slices.Contains(members.Addresses, address) {
			err = errors.New("it is named twice")
		}
		if err != nil {
			return members, fmt.Errorf("--hosts: %q: %w", host, err)
		}
		members.Addresses = append(members.Addresses, address)
	}
	return members, nil
}

func resolveHost(ctx context.Context, host string) (netip.AddrPort, error) {
	port := uint64(hostPort)
	if name, given, err := net.SplitHostPort(host); err == nil {
		port, err = strconv.ParseUint(given, 10, 16)
		if err != nil || port == 0 {
			return netip.AddrPort{}, errors.New("a port is from 1 to 65535")
		}
		host = name
	}
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	address := slices.MinFunc(addresses, netip.Addr.Compare).Unmap() // the same on every host
	if address.IsUnspecified() {
		return netip.AddrPort{}, errors.New("give an address at which the others reach it")
	}
	return netip.AddrPortFrom(address, uint16(port)), nil
}

// runShare exits 0 if this host played its part to the end. Only the merge tells how the run went.
func (f *hostFlags) runShare(ctx context.Context, s *scenario.Scenario, options runner.Options, stdout io.Writer) (err error) {
	var record *runner.Record
	options.Fleet.Outside = f.Outside
	options.Hosts, err = f.members(ctx)
	if err == nil {
		record, err = runner.Observe(ctx, s, showProgress(s, options))
	}
	if record != nil {
		err = errors.Join(err, record.Write(f.Record))
		if record.Void != "" {
			err = errors.Join(err, errors.New(record.Void))
		}
	}
	if err != nil {
		return exitError{report.ExitVoid, err}
	}
	_, err = fmt.Fprintf(stdout, "Wrote %s. Give lab merge the records of all %d hosts.\n", f.Record, len(f.Hosts))
	return err
}

type labMergeCommand struct {
	Records []string `arg:"" name:"record" help:"The file that each host wrote with --record."`
	reportFlags
}

func (c *labMergeCommand) Run(stdout io.Writer) error {
	records := make([]*runner.Record, len(c.Records))
	var reading errgroup.Group
	reading.SetLimit(runtime.NumCPU())
	for i, path := range c.Records {
		reading.Go(func() (err error) {
			records[i], err = runner.ReadRecord(path)
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return exitError{report.ExitVoid, err}
	}
	result, err := runner.Merge(records)
	return c.conclude(result, err, stdout)
}
