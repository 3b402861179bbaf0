package pagetest

import (
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/relay/relaytest"
)

// hover moves the browser's own mouse to a button, and follows that if a redraw moves it meanwhile.
func (p *tab) hover(name string) (at [2]float64) {
	p.T.Helper()
	p.Do(aiming)
	relaytest.Await(p.T, "the pointer to be on "+name, func() bool {
		at = rig.Eval[[2]float64](p.Tab, "(ready(%[1]s).scrollIntoView({block: 'nearest'}), centreOf(%[1]s))", name)
		p.Act(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, at[0], at[1]))
		return rig.Eval[bool](p.Tab, "ready(%[1]s).matches(':hover') && centreOf(%[1]s).join() === %[2]s.join()", name, at)
	})
	return at
}

// point moves the browser's own mouse to a button, and presses it for a while. So a button that is covered or replaced gets no click.
func (p *tab) point(name string, held time.Duration) {
	p.T.Helper()
	p.Await("ready(%s)", name)
	p.settle()
	at := p.hover(name)
	mouse := func(kind input.DispatchMouseEventType) {
		p.Act(chromedp.MouseEvent(kind, at[0], at[1], chromedp.ButtonLeft, chromedp.ClickCount(1)))
	}
	mouse(chromedp.MousePressed)
	time.Sleep(held)
	mouse(chromedp.MouseReleased)
}

func TestAHostRunsTheMeetingWithAMouse(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, gil := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Gil", token.Audience, "east-1")
	gil.press("Raise your hand")
	hana.point("Bring on stage: Gil", 0)
	gil.Await("says('You are on stage')")
	hana.point("Mute: Gil", 0)
	gil.Await("says('A host has muted you')")
	hana.point("Remove: Gil", 0)
	hana.Screenshot("host-confirm")
	hana.point("Remove", 0)
	gil.Await("says('A host has removed you')")
	hana.point("Let back in: Gil", 0)
	hana.Await("!button('Let back in: Gil')")
	hana.point("End the meeting", 0)
	hana.point("End it for everyone", 0)
	hana.Await("says('The meeting is over') && !says('out of reach')")
}

func TestAClickInTheConsoleOutlastsARedraw(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	c.seat("all", "Ada", "east-1")
	c.seat("all", "Bo", "east-1")
	p := c.console(open, "east-1")
	p.point("Bo", 2500*time.Millisecond)
	p.Await("says('Bo, audience')")
	p.point("Sign out", 0)
	p.Await("button('Open the console') && !says('east')")
}
