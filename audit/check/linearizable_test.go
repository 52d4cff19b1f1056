package check

import (
	"math/rand"
	"testing"

	"github.com/anishathalye/porcupine"

	"trellis/audit/history"
)

// The shortcuts in linearize must not change a verdict: compare with a plain register, on random
// histories of both kinds.
func TestShortcutsKeepTheVerdict(t *testing.T) {
	plain := porcupine.Model{
		Init: func() any { return history.Print(0) },
		Step: func(value, input, _ any) (bool, any) {
			a := input.(access)
			return a.write || value == a.value, a.value
		},
	}
	random, legal := rand.New(rand.NewSource(1)), share{}
	times(20000, func(int) {
		r, values := &register{}, []history.Print{0}
		var ops []porcupine.Operation
		times(10, func(i int) {
			op := &history.Op{Sent: history.Time(4*i + random.Intn(4))}
			op.Done = op.Sent + history.Time(1+random.Intn(25))
			a := access{write: random.Intn(2) == 0}
			if a.write {
				w := &write{outcome: history.Saved, sent: op.Sent, applied: op.Done}
				if random.Intn(3) > 0 {
					a.value = history.Print(2*i + 1)
				}
				if random.Intn(5) == 0 {
					w.outcome, w.applied, op.Done = history.Unknown, history.Never, history.Never
				}
				w.print, values, r.writes = a.value, append(values, a.value), append(r.writes, w)
			} else {
				a.value = values[random.Intn(len(values))]
				r.reads = append(r.reads, read{op: op, found: a.value})
			}
			ops = append(ops, porcupine.Operation{Input: a, Call: int64(op.Sent), Return: int64(op.Done)})
		})
		want := porcupine.CheckOperations(plain, ops)
		if legal.add(want); want != (r.linearize(r.reads) == porcupine.Ok) {
			t.Fatalf("linearizable is %v for %v", want, ops)
		}
	})
	if legal.atMost(0.1) || !legal.atMost(0.9) {
		t.Errorf("%s histories are linearizable, which tests too little", legal)
	}
}
