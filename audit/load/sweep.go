package load

import (
	"bufio"
	"encoding/binary"
	"os"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/parallel"
)

const sweepBatch = 500

// WriteRows writes the .fbin file from which a collection is imported.
func WriteRows(path string, rows, dim int, vectorOf func(row uint64) history.Vector) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	out := bufio.NewWriter(file) // keeps the first error for Flush
	_ = binary.Write(out, binary.LittleEndian, []uint32{uint32(rows), uint32(dim)})
	for row := 0; row < rows; row++ {
		vector := vectorOf(uint64(row))
		_ = binary.Write(out, binary.LittleEndian, vector[:dim])
	}
	return out.Flush()
}

// GetAll gets every id that the clients have used or may use, which also shows each one's
// partition. No task may be running.
func (l *Load) GetAll() error {
	return l.sweep(func(ids []uint64) error {
		op, err := l.get(ids)
		l.record(op, err)
		return err
	})
}

// ReadCopy gets the same ids from another collection, and records nothing.
func (l *Load) ReadCopy(collection string) (items []history.Item, err error) {
	other := l.Client
	other.Collection = collection
	err = l.sweep(func(ids []uint64) error {
		op, err := other.get(ids)
		if err == nil {
			items = append(items, op.Items...)
		}
		return err
	})
	return items, err
}

func (l *Load) sweep(get func(ids []uint64) error) error {
	for ids := l.pool.ids; len(ids) > 0; {
		batch := ids
		if len(batch) > sweepBatch {
			batch = batch[:sweepBatch]
		}
		ids = ids[len(batch):]
		if err := api.Await(l.Patience, func() error { return get(batch) }); err != nil {
			return err
		}
	}
	return nil
}

// ReadBack ends a run. It searches for the last vector sent to each id in use, and then gets
// every id, and the count.
func (l *Load) ReadBack() error {
	l.readBack = true
	parallel.AtMost(16, len(l.pool.slots), func(i int) {
		if s := l.pool.slots[i]; s.stored && s.writes > 0 {
			l.Search(history.Query{Aim: history.Own, Target: s.id, Vector: s.vector, Deadline: longDeadline})
		}
	})
	defer l.Count()
	return l.GetAll()
}
