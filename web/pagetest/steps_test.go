package pagetest

import "testing"

func TestAStepWaitsForWhatItReachesInto(t *testing.T) {
	t.Parallel()
	p := startBrowser(t)("about:blank")
	p.Do("void Object.assign(window, { tries: 0, late: () => (++tries > 2 ? document.body : null) })")
	p.Do("late().append('Here')")
	p.Expect([]any{3, "Here"}, "[tries, document.body.innerText]")
}
