// Command recorder runs real Trunkline relays under faults, records them from outside, and checks the promises.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
)

const portsPerJob = 200

type options struct {
	binary, earlier, out, check, trace, dir string
	port, regions, viewers, senders, jobs   int
	seed                                    uint64
	keep, plant, untimed                    bool
}

func main() {
	var o options
	flag.StringVar(&o.binary, "binary", "trunkline", "the build to test")
	flag.StringVar(&o.earlier, "earlier", "", "the last release, from which the scenario upgrade begins")
	flag.StringVar(&o.out, "out", filepath.Join(os.TempDir(), "recorder"), "where records, reports and the relays' logs go")
	flag.StringVar(&o.check, "check", "", "check this saved record.gob, or all that match a pattern, and run nothing")
	flag.StringVar(&o.trace, "trace", "", "with -check: print what this client, such as viewer-7, sent and got")
	flag.BoolVar(&o.plant, "plant", false, "with -check: plant faults in the record, and show that the checks catch them")
	flag.IntVar(&maxExamples, "examples", maxExamples, "breaches to print for each promise")
	flag.IntVar(&o.jobs, "jobs", max(1, runtime.NumCPU()/3), "scenarios side by side; each needs three cores, 2 GB and 200 ports")
	flag.BoolVar(&o.keep, "keep", false, "keep the records of runs that broke nothing too")
	flag.BoolVar(&o.untimed, "untimed", false, "for a busy machine: count only the breaches that no slowness explains")
	flag.IntVar(&o.port, "port", 20000, "the first port")
	flag.IntVar(&o.regions, "regions", 4, "regions of three relays in the ring, 3 to 6")
	flag.IntVar(&o.viewers, "viewers", 110, "attendees")
	flag.IntVar(&o.senders, "senders", 8, "cameras of three layers, 5 or more")
	flag.Uint64Var(&o.seed, "seed", 1, "for placement, popularity, loss and faults")
	flag.StringVar(&o.dir, "dir", "", "run one scenario in this process and this directory, as each job does")
	flag.Parse()
	debug.SetGCPercent(300)
	var held bool
	var err error
	switch {
	case o.check != "":
		held, err = judgeSaved(o)
	case o.dir != "":
		held, err = true, runOne(o, flag.Arg(0))
	default:
		held, err = runAll(o, flag.Args())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "recorder:", err)
		os.Exit(2)
	}
	if !held {
		os.Exit(1)
	}
}

func judgeSaved(o options) (held bool, err error) {
	if o.plant {
		return tryPlants(o.check)
	}
	paths, _ := filepath.Glob(o.check)
	if len(paths) == 0 {
		return false, fmt.Errorf("there is no record at %s", o.check)
	}
	var names []string
	var results []Result
	for _, path := range paths {
		rec, err := load(path)
		if err != nil {
			return false, err
		}
		if o.trace != "" {
			trace(rec, o.trace)
			return true, nil
		}
		report, result := check(rec)
		fmt.Println(report)
		names, results = append(names, rec.Scenario), append(results, result)
	}
	return table(names, results), nil
}

func find(name string) int {
	return slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })
}

func runOne(o options, name string) error {
	rec, err := record(o, scenarios[find(name)], o.dir)
	if err != nil {
		return err
	}
	report, result := check(rec)
	if len(result.Broken) > 0 || o.keep {
		err = rec.save(filepath.Join(o.dir, "record.gob"))
	}
	return errors.Join(err, os.WriteFile(filepath.Join(o.dir, "report.txt"), []byte(report), 0o644),
		os.WriteFile(filepath.Join(o.dir, "result.json"), []byte(asJSON(result)), 0o644))
}

// runAll gives each scenario a process of its own, so that no run's garbage stalls another.
func runAll(o options, names []string) (held bool, err error) {
	for _, name := range names {
		if find(name) < 0 {
			return false, fmt.Errorf("there is no scenario %q", name)
		}
		if scenarios[find(name)].earlier && o.earlier == "" {
			return false, fmt.Errorf("%s needs -earlier", name)
		}
	}
	if len(names) == 0 {
		for _, s := range scenarios {
			if !s.earlier || o.earlier != "" {
				names = append(names, s.name)
			}
		}
	}
	o.out, err = filepath.Abs(o.out)
	if err != nil {
		return false, err
	}
	if err := os.MkdirAll(o.out, 0o755); err != nil {
		return false, err
	}
	results, errs, ports := make([]Result, len(names)), make([]error, len(names)), make(chan int, o.jobs)
	for job := range o.jobs {
		ports <- o.port + job*portsPerJob
	}
	var wg sync.WaitGroup
	for i, name := range names {
		port := <-ports
		wg.Go(func() {
			results[i], errs[i] = runJob(o, name, port)
			if errs[i] != nil {
				errs[i] = fmt.Errorf("%s did not run: %w", name, errs[i])
			}
			ports <- port
		})
	}
	wg.Wait()
	return table(names, results), errors.Join(errs...)
}

func table(names []string, results []Result) (held bool) {
	held = true
	for i, result := range results {
		verdict := "held"
		if result.Checked == nil {
			verdict = "DID NOT RUN"
		} else if len(result.Broken) > 0 {
			verdict = fmt.Sprint("BROKE ", strings.TrimPrefix(fmt.Sprint(result.Broken), "map"))
		}
		fmt.Printf("%-22s %s\n", names[i], verdict)
	}
	fmt.Printf("\n| %-16s | %-14s | %11s | %6s | Where\n|---|---|---|---|---\n", "Promise", "Numbers", "Checked", "Broken")
	for _, promise := range promises {
		var checked, broken int
		var where []string
		for i, result := range results {
			checked, broken = checked+result.Checked[promise[0]], broken+result.Broken[promise[0]]
			if n := result.Broken[promise[0]]; n > 0 {
				held, where = false, append(where, fmt.Sprint(names[i], " ", n))
			}
		}
		fmt.Printf("| %-16s | %-14s | %11d | %6d | %s\n", promise[0], promise[1], checked, broken, strings.Join(where, ", "))
	}
	return held
}

func runJob(o options, name string, port int) (result Result, err error) {
	self, err := os.Executable()
	if err != nil {
		return result, err
	}
	dir, err := os.MkdirTemp(o.out, fmt.Sprintf("%s-seed%d-", name, o.seed))
	if err != nil {
		return result, err
	}
	var args []string
	flag.Visit(func(f *flag.Flag) { args = append(args, "-"+f.Name+"="+f.Value.String()) })
	cmd := exec.Command(self, append(args, "-dir", dir, "-port", fmt.Sprint(port), name)...)
	cmd.Stderr, cmd.Env, cmd.SysProcAttr = os.Stderr, append(os.Environ(), "GOMAXPROCS=4"), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Run(); err != nil {
		return result, err
	}
	report, _ := os.ReadFile(filepath.Join(dir, "report.txt"))
	fmt.Printf("%s%s\n\n", report, dir)
	data, err := os.ReadFile(filepath.Join(dir, "result.json"))
	return result, errors.Join(err, json.Unmarshal(data, &result))
}
