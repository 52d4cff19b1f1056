package aliases

import (
	"testing"

	"github.com/anishathalye/porcupine"

	"trellis/audit/history"
)

// The alias is made for 0, and a switch to 1 is sent at time 10.
func TestAnAliasIsJudgedAsARegister(t *testing.T) {
	read := func(at history.Time, target int) event { return event{target: target, sent: at, done: at + 1} }
	for _, test := range []struct {
		name     string
		switched history.Time
		reads    []event
		want     porcupine.CheckResult
	}{
		{"old and then new during a switch", 20, []event{read(12, 0), read(15, 1)}, porcupine.Ok},
		{"an unknown switch that is late", history.Never, []event{read(30, 0), read(40, 1)}, porcupine.Ok},
		{"the old target after a switch", 20, []event{read(30, 0)}, porcupine.Illegal},
		{"new and then old", history.Never, []event{read(12, 1), read(15, 0)}, porcupine.Illegal},
		{"no alias during a switch", 20, []event{read(12, nowhere)}, porcupine.Illegal},
	} {
		switches := []event{{"", true, 0, 1, 2}, {"", true, 1, 10, test.switched}}
		if got := judge(append(switches, test.reads...)); got != test.want {
			t.Errorf("%s: %s", test.name, got)
		}
	}
}
