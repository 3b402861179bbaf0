package access

import "testing"

func TestSeveralLinesAreNoRule(t *testing.T) {
	for rule, good := range map[string]bool{"group:All staff": true, "group:av\nid:u1": false, "id:u1\r\nid:u2": false} {
		if err := (&List{Hosts: []string{rule}}).Check(); (err == nil) != good {
			t.Errorf("%q gives %v", rule, err)
		}
	}
}

func TestOnlyItsOwnEntryKeepsAScreenIn(t *testing.T) {
	list := List{Audience: []string{"*"}, Screens: map[string]string{"Oslo": ScreenDigest("first"), "Lima": ScreenDigest("second")}}
	name, grounds := list.Screen("first", 1)
	if other, _ := list.Screen(ScreenDigest("first"), 1); name != "Oslo" || other != "" || list.Check() != nil {
		t.Fatalf("the secret opens %q, and its digest %q: %v", name, other, list.Check())
	}
	list.Audience = nil
	if got := list.Judge(Person{}, grounds, 2); got != Upheld {
		t.Errorf("other rules change its verdict to %v", got)
	}
	list.Audience, list.Screens["Oslo"] = []string{"*"}, ScreenDigest("third")
	if got := list.Judge(Person{}, grounds, 3); got != Withdrawn {
		t.Errorf("a new link leaves the last one's verdict at %v", got)
	}
	for name, digest := range map[string]string{" ": ScreenDigest("a"), "a\nb": ScreenDigest("a"), "plain": "secret", "empty": ScreenDigest("")} {
		if (&List{Screens: map[string]string{name: digest}}).Check() == nil {
			t.Errorf("it takes %q with %q", name, digest)
		}
	}
}
