package aliases

import (
	"fmt"
	"time"

	"github.com/anishathalye/porcupine"

	"trellis/audit/history"
)

// nowhere is the target of an alias that does not exist.
const nowhere = -1

// event is a switch of one alias, or a request that showed its target. A switch with an unknown outcome is never done.
type event struct {
	what       string
	isSwitch   bool
	target     int
	sent, done history.Time
}

func (e event) String() string {
	return fmt.Sprintf("%s [%.6f, %.6f]: %d", e.what, e.sent.Seconds(), e.done.Seconds(), e.target)
}

var register = porcupine.Model{
	Init: func() any { return nowhere },
	Step: func(state, input, _ any) (bool, any) {
		e := input.(event)
		return e.isSwitch || state == e.target, e.target
	},
}

func judge(events []event) porcupine.CheckResult {
	var operations []porcupine.Operation
	for _, e := range events {
		operations = append(operations, porcupine.Operation{Input: e, Call: int64(e.sent), Return: int64(e.done)})
	}
	return porcupine.CheckOperationsTimeout(register, operations, time.Minute)
}
