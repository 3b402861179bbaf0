package oracle

import (
	"slices"
	"time"
)

// posts is rule 2 for items. A spreadsheet's gaps are rule 5's.
func (j *judge) posts() {
	for _, list := range j.Lists {
		for _, p := range j.Posts {
			count := list.count(p.Text)
			switch by := j.erasedBy(p, list.From); {
			case list.Outcome != Done:
			case !p.mayActBefore(list.To):
				j.expect(count == 0, 2, "a refused post is listed", p, list)
			case by != nil && !list.Partial:
				j.expect(count == 0, 2, "an erased post is listed", p, by, list)
			case j.owes(list, p) && !list.Sheet:
				j.expect(count > 0, 2, "an acknowledged post is not listed", p, list)
			}
			if count > 1 && (!p.Repeated || !j.mayEndWithin(j.span(p)) || list.repeatsInOneMeeting(p.Text)) {
				j.expect(false, 2, "a post is listed twice", p, list)
			}
		}
	}
}

func (l List) count(text string) (count int) {
	for _, item := range l.Items {
		if item.Text == text {
			count++
		}
	}
	return count
}

func (l List) repeatsInOneMeeting(text string) bool {
	in := map[uint64]bool{}
	for _, item := range l.Items {
		if item.Text == text {
			in[item.Generation] = true
		}
	}
	return !l.Sheet && len(in) < l.count(text)
}

// owes reports whether a list must have a post.
func (j *judge) owes(list List, p Post) bool {
	return list.Outcome == Done && !list.Partial && p.doneBefore(list.From) && !slices.ContainsFunc(j.Changes, func(c Change) bool {
		return c.Deletes && (c.Text == p.Text && c.mayActBefore(list.To) || c.Text == "" && c.mayActWithin(p.From, list.To))
	})
}

// erasedBy gives the change that has surely deleted a post before a time, or nil. A repeated one may also have come late.
func (j *judge) erasedBy(p Post, t time.Duration) *Change {
	for _, c := range j.Changes {
		if c.Deletes && c.doneBefore(t) && !p.Repeated && (c.Text == p.Text || c.Text == "" && p.doneBefore(c.From)) {
			return &c
		}
	}
	return nil
}

// votes is rule 2 for votes. Each voter's come one after another.
func (j *judge) votes() {
	for _, v := range j.Votes {
		closed := slices.ContainsFunc(j.Changes, func(c Change) bool { return c.Text == v.Poll && !c.Deletes && c.doneBefore(v.From) })
		j.expect(!closed || v.Outcome != Done, 2, "a closed poll takes a vote", v)
	}
	for _, list := range j.Lists {
		for _, item := range list.Items {
			for _, v := range j.Votes {
				if v.Poll == item.Text && list.Outcome == Done && !list.Sheet && list.count(item.Text) == 1 {
					j.countsOnce(list, item, v)
				}
			}
		}
	}
}

// countsOnce checks the options of one vote's voter.
func (j *judge) countsOnce(list List, poll Item, voter Vote) {
	possible, facts := []int{0}, []any{list}
	for _, v := range j.Votes {
		if v.Poll != voter.Poll || v.By != voter.By {
			continue
		}
		erased := slices.ContainsFunc(j.Changes, func(c Change) bool { return c.Text == "" && c.mayActWithin(v.From, list.To) })
		if v.doneBefore(list.From) && !list.Partial && !erased {
			possible = nil
		}
		if v.mayActBefore(list.To) {
			possible = append(possible, v.Choice)
		}
		facts = append(facts, v)
	}
	choice, total := 0, 0
	for _, option := range voter.Options {
		if option <= len(poll.Votes) && poll.Votes[option-1] > 0 {
			choice, total = option, total+poll.Votes[option-1]
		}
	}
	j.expect(total <= 1 && slices.Contains(possible, choice), 2, "a poll does not have a voter's last choice", facts...)
}
