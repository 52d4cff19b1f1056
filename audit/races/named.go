package races

import (
	"fmt"
	"math/rand"
	"net/http"
	"reflect"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/parallel"
)

const namedIDs, namedWriters, writesPerWriter = 30, 3, 3

var vectorNames = []string{"a", "b", "c"}

// byName has a state for each id that is in the graph of a vector.
type byName map[string]map[int]state

func namedSettings() object {
	vectors := object{}
	for _, name := range vectorNames {
		vectors[name] = object{"dim": history.Dim}
	}
	return object{"vectors": vectors, "fields": object{"round": "integer"}}
}

// raceNamed has several clients write the same points, each time with other named vectors. If every outcome is known,
// each graph must at once agree with a get. If not, the ids are never written again, and are judged by settleNamed.
func (t track) raceNamed(firstID int) (contested int) {
	ids, known := idsFrom(firstID, namedIDs), make([]bool, namedWriters)
	parallel.AtMost(namedWriters, namedWriters, func(writer int) {
		known[writer] = true
		for write := 0; write < writesPerWriter; write++ {
			known[writer] = t.writeNamed(ids, state(fmt.Sprint(writer, " ", write))) && known[writer]
		}
	})
	for _, isKnown := range known {
		if !isKnown {
			*t.inDoubt = append(*t.inDoubt, firstID)
			return 0
		}
	}
	defer t.write(ids, absent)
	difference, err := t.compareGraphs(firstID)
	if err != nil {
		return 0
	}
	if difference != "" {
		t.Log.Mishap(1, "after writes that all had ended, "+difference)
	}
	return namedIDs
}

// settleNamed is for when the faults are over.
func (t track) settleNamed() {
	for _, firstID := range *t.inDoubt {
		if err := api.Await(6*patience, func() error {
			difference, err := t.compareGraphs(firstID)
			if err == nil && difference != "" {
				return fmt.Errorf("%s", difference)
			}
			return err
		}); err != nil {
			t.Log.Mishap(1, fmt.Sprint("long after writes whose outcome was unknown, ", err))
			return
		}
	}
}

// writeNamed reports whether every outcome is known.
func (t track) writeNamed(ids []int, to state) bool {
	call, points := "/upsert", []object{}
	for _, id := range ids {
		vectors := object{}
		for _, name := range vectorNames {
			if rand.Intn(4) > 0 {
				vectors[name] = t.Space.Vector(history.Key(rand.Int31()))
			}
		}
		points = append(points, object{"id": id, "vectors": vectors, "payload": object{"state": to, "round": ids[0]}})
	}
	request := object{"points": points}
	switch rand.Intn(6) {
	case 0:
		call, request = "/delete", object{"ids": ids[:len(ids)/2]}
	case 1:
		call = "/payload"
		for i, id := range ids {
			points[i] = object{"id": id, "set": object{"state": to}}
		}
	}
	var reply struct{ Results []struct{ Outcome string } }
	isKnown := api.Call(http.MethodPost, t.anyURL()+call, patience, request, &reply) == nil
	for _, result := range reply.Results {
		isKnown = isKnown && result.Outcome != "unknown"
	}
	return isKnown
}

// compareGraphs says how filtered searches of the graphs differ from a get of one round's points.
func (t track) compareGraphs(firstID int) (difference string, err error) {
	type point struct {
		ID       int
		Payload  struct{ State state }
		Vectors  map[string][]float64
		Distance float64
	}
	var got struct{ Points []point }
	if err := api.Call(http.MethodPost, t.anyURL()+"/get", patience, object{"ids": idsFrom(firstID, namedIDs)}, &got); err != nil {
		return "", err
	}
	stored, found := byName{}, byName{}
	for _, name := range vectorNames {
		var reply struct {
			Hits    []point
			Partial bool
		}
		ofRound := object{"must": object{"key": "round", "match": object{"value": firstID}}}
		search := object{"using": name, "vector": history.Vector{}, "k": 2 * namedIDs, "filter": ofRound, "exact": true, "with_payload": true, "deadline_ms": 5000}
		if err := api.Call(http.MethodPost, t.anyURL()+"/search", patience, search, &reply); err != nil || reply.Partial {
			return "", fmt.Errorf("a search by %s was partial, or failed: %v", name, err)
		}
		stored[name], found[name] = map[int]state{}, map[int]state{}
		squares := map[int]float64{}
		for _, one := range got.Points {
			for _, x := range one.Vectors[name] {
				stored[name][one.ID] = one.Payload.State
				squares[one.ID] += x * x
			}
		}
		for _, hit := range reply.Hits {
			found[name][hit.ID] = hit.Payload.State
			if ratio := hit.Distance / squares[hit.ID]; ratio < 0.999 || ratio > 1.001 {
				found[name][hit.ID] += " with another vector"
			}
		}
	}
	if reflect.DeepEqual(stored, found) {
		return "", nil
	}
	return fmt.Sprintf("the graphs of %s had %v, but a get gave %v", t.name, found, stored), nil
}
