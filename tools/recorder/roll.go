package main

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Roll is all pages of the main meeting's attendees, each asked of any relay.
type Roll struct {
	Span
	Pages     [][]string
	Unreached []string
}

func (r *run) callRoll() {
	time.Sleep(500 * ms)
	roll, size := Roll{Span: Span{From: r.now()}}, 1+r.pick(9)
	for after := ""; after != "" || roll.Pages == nil; {
		var page struct {
			Attendees []Seat
			Unreached []string
			Next      string
		}
		if r.get(r.anyRelay(), fmt.Sprintf("/meetings/%s/attendees?limit=%d&after=%s", meeting, size, url.QueryEscape(after)), &page) != http.StatusOK {
			return
		}
		var named []string
		for _, a := range page.Attendees {
			named = append(named, a.Participant)
		}
		roll.Pages, roll.Unreached, after = append(roll.Pages, slices.Compact(named)), append(roll.Unreached, page.Unreached...), page.Next
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	roll.To = r.now()
	r.rec.Rolls = append(r.rec.Rolls, roll)
}

// checkRolls wants the pages in order, nobody on two, and everybody on one who stayed on a relay that answered.
func (c *checker) checkRolls() {
	for _, roll := range c.Rolls {
		all := slices.Concat(roll.Pages...)
		if !slices.IsSorted(all) || len(slices.Compact(slices.Clone(all))) < len(all) {
			c.violate("attendees", roll.From, "the pages overlap: %v", roll.Pages)
		}
		for _, p := range c.People {
			for _, k := range p.Conns {
				if p.Room != meeting || p.Guest || k.MediaUp == 0 || k.MediaUp > roll.From-second || k.To < roll.To+second || slices.Contains(roll.Unreached, relayName(k.Relay)) {
					continue
				}
				c.Checked["attendees"]++
				if !slices.Contains(all, p.Name) {
					c.violate("attendees", roll.From, "no page has %s, on %s: %v", p, relayName(k.Relay), roll.Pages)
				}
			}
		}
	}
}

// Attendance is the people in one relay's report of the main meeting.
type Attendance struct {
	At     T
	Relay  int
	People []string
	Lacks  []string
}

func (r *run) takeAttendance() {
	a := Attendance{At: r.now(), Relay: r.anyRelay()}
	status, body := r.request(a.Relay, http.MethodGet, "/api/v1/meetings/"+meeting+"/report.csv", r.cluster.adminToken(), "", "")
	var report struct{ Lacks []string }
	r.expect("attendees", "the report and its CSV", "200 200", fmt.Sprint(r.get(a.Relay, "/meetings/"+meeting+"/report", &report), status))
	a.People, a.Lacks = firstColumn(body), report.Lacks
	r.rec.Attendance = append(r.rec.Attendance, a)
}

// saveReport takes attendance with the command, and excuses no missing row.
func (r *run) saveReport() {
	at, path := r.now(), filepath.Join(r.cluster.dir, "report")
	_, err := r.command("report", "--meeting", meeting, path+".html", path+".csv")
	r.expect("attendees", "trunkline report", "<nil>", fmt.Sprint(err))
	body, _ := os.ReadFile(path + ".csv")
	r.rec.Attendance = append(r.rec.Attendance, Attendance{At: at, People: firstColumn(body)})
}

func firstColumn(csv []byte) (cells []string) {
	for line := range strings.Lines(string(csv)) {
		cell, _, _ := strings.Cut(line, ",")
		cells = append(cells, strings.Trim(cell, `"`))
	}
	return cells
}

// checkAttendance wants everybody once who had a connection for over 5 s. Only a report that says what it lacks may leave somebody out.
func (c *checker) checkAttendance() {
	for _, a := range c.Attendance {
		rows := map[string]int{}
		for _, name := range a.People {
			rows[name]++
		}
		for _, p := range c.People {
			if p.Room != meeting || !slices.ContainsFunc(p.Conns, func(k *Conn) bool { return k.MediaUp != 0 && min(k.To, a.At)-k.MediaUp > 5*second }) {
				continue
			}
			c.Checked["attendees"]++
			if rows[p.Name] > 1 || rows[p.Name] == 0 && len(a.Lacks) == 0 {
				c.violate("attendees", a.At, "the report on %s has %d rows for %s", relayName(a.Relay), rows[p.Name], p)
			} else if rows[p.Name] == 0 {
				c.remark("people whom a report lacks, with a reason", a.At, "%s: %s", p, a.Lacks)
			}
		}
	}
}

// visitor watches for a few seconds.
func (r *run) visitor() {
	v := r.guestViewer(r.anyRelay(), meeting, false)
	time.Sleep(7 * second)
	v.leave()
}
