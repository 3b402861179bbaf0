package access

import "testing"

func TestSeveralLinesAreNoRule(t *testing.T) {
	for rule, good := range map[string]bool{"group:All staff": true, "group:av\nid:u1": false, "id:u1\r\nid:u2": false} {
		if err := (&List{Hosts: []string{rule}}).Check(); (err == nil) != good {
			t.Errorf("%q gives %v", rule, err)
		}
	}
}
