package races

import (
	"fmt"
	"math/rand"
	"os"
	"path/filepath"
	"strings"
	"time"

	"trellis/audit/history"
	"trellis/audit/load"
)

const appendRows = 2000

// raceAppend appends rows, while another client deletes or overwrites those that it has seen arrive. No row takes
// effect twice, so none of that may be undone. Most often the import's connections break before it has heard how its
// rows ended. It returns how many of the other client's writes were saved.
func (t track) raceAppend(firstID int) (contested int) {
	ids, file := idsFrom(firstID, appendRows), filepath.Join(t.Dir, t.name+".fbin")
	defer os.Remove(file)
	defer t.write(ids, absent)
	scheme, server, _ := strings.Cut(t.anyServer(), "://")
	link, err := newRelay(server, rand.Intn(3) > 0)
	if err == nil {
		defer link.Close()
		err = load.WriteRows(file, appendRows, history.Dim, func(row uint64) history.Vector { return t.Space.Vector(history.Key(row)) })
	}
	if err != nil {
		t.Log.Unstaged(1, err.Error())
		return 0
	}
	if t.write([]int{1 << 40}, fresh) == nil { // or the import would build the collection anew
		return 0
	}
	ended := make(chan error, 1)
	go func() {
		// Without --drop-payloads it would first get every id, and the relay might go deaf before any row.
		_, err := t.Binary.Run(time.Minute, "import", "--url", scheme+"://"+link.Addr().String(), "--behind-proxy",
			"--collection", t.name, "--append", "--drop-payloads", "--first-id", fmt.Sprint(firstID), file)
		ended <- err
	}()

	var seen []int
	for ; len(seen) < 3 && len(ended) == 0; time.Sleep(20 * time.Millisecond) {
		seen = t.read(ids)[imported]
		link.breakIfDeafFor(2 * time.Second)
	}
	third := len(seen) / 3
	deleted, overwritten := t.write(seen[:third], absent), t.write(seen[third:2*third], fresh)
	link.breakIfDeafFor(0)
	err = <-ended

	what := fmt.Sprintf("an append that ended with the error %v", err)
	t.expect(deleted, absent, what)
	t.expect(overwritten, fresh, what)
	if err == nil {
		t.expect(without(ids, seen[:2*third]), imported, what)
	}
	return len(deleted) + len(overwritten)
}

// without takes an ascending list out of another.
func without(ids, some []int) (rest []int) {
	for _, id := range ids {
		if len(some) > 0 && some[0] == id {
			some = some[1:]
		} else {
			rest = append(rest, id)
		}
	}
	return rest
}
