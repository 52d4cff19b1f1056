package load

import (
	"bufio"
	"encoding/binary"
	"errors"
	"os"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
)

const sweepBatch = 500

// WriteRows writes the .fbin file from which a collection is imported.
func WriteRows(path string, space *history.Space, rows int) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	out := bufio.NewWriter(file) // keeps the first error for Flush
	_ = binary.Write(out, binary.LittleEndian, []uint32{uint32(rows), history.Dim})
	for row := 0; row < rows; row++ {
		vector := space.Vector(history.Key(row))
		_ = binary.Write(out, binary.LittleEndian, vector[:])
	}
	return out.Flush()
}

// Survey gets every id that the clients have used or may use, which also shows each one's
// partition. No errand may be running.
func (l *Load) Survey() error {
	for ids := l.pool.ids; len(ids) > 0; {
		batch := ids
		if len(batch) > sweepBatch {
			batch = batch[:sweepBatch]
		}
		ids = ids[len(batch):]
		err := api.Await(time.Minute, func() error {
			if op := l.Get(batch); op.Error != "" {
				return errors.New(op.Error)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadBack ends a run. It searches for the last vector sent to each id in use, and then gets
// every id.
func (l *Load) ReadBack() error {
	l.readBack = true
	Together(len(l.pool.slots), 16, func(i int) {
		if s := l.pool.slots[i]; s.stored && s.writes > 0 {
			l.Search(history.Query{Aim: history.Own, Target: s.id, Vector: s.vector, Deadline: longDeadline})
		}
	})
	return l.Survey()
}
