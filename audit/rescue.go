package main

// This drill follows "When no replica is left" in docs/recovery.md. It comes after the read-back, so
// what every id holds is known, and it judges each reply at once.

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand"
	"os"
	"path/filepath"
	"time"

	"trellis/audit/api"
	"trellis/audit/cluster"
	"trellis/audit/history"
	"trellis/audit/load"
)

// rescue loses every disk of one partition of the imported collection, while a client reads it.
func (r *recording) rescue() error {
	l := r.loads[0]
	before, err := l.ReadCopy(l.Collection)
	if err != nil {
		return err
	}
	emptied, lost, err := r.chooseLoss(l.Collection)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	wrong := make(chan error, 1)
	go func() { wrong <- r.keepReading(ctx, l, before, lost) }()

	if err := r.reviveWithout(emptied); err != nil {
		return err
	}
	if err := r.checkRescued(l, before, lost); err != nil {
		return err
	}
	for _, node := range r.nodes {
		node.Kill()
	}
	for _, node := range r.nodes {
		if err == nil {
			err = node.Start()
		}
	}
	if err == nil {
		err = r.checkRescued(l, before, lost)
	}
	if stop(); err != nil {
		return fmt.Errorf("after a restart of all: %w", err)
	}
	return <-wrong
}

// chooseLoss returns the servers of some partition, and all of the collection's partitions that they alone have.
func (r *recording) chooseLoss(collection string) (emptied []*cluster.Node, lost map[int]bool, err error) {
	placements, err := r.placements()
	rand.Shuffle(len(placements), func(i, j int) { placements[i], placements[j] = placements[j], placements[i] })
	lost, chosen := map[int]bool{}, 0
	for _, p := range placements {
		holders := 0
		for _, node := range p.Nodes {
			holders |= 1 << node.Index
		}
		if p.Collection == collection && (chosen == 0 || chosen == holders) {
			emptied, chosen, lost[p.Partition] = p.Nodes, holders, true
		}
	}
	return emptied, lost, err
}

func (r *recording) reviveWithout(emptied []*cluster.Node) error {
	for _, node := range emptied {
		node.Kill()
		if err := node.Disk.Wipe(); err != nil {
			return err
		}
	}
	isEmpty := map[*cluster.Node]bool{}
	for _, node := range emptied {
		if isEmpty[node] = true; node.Start() != nil {
			return errors.New("an emptied server did not start")
		}
	}
	for _, node := range r.nodes {
		if time.Sleep(2 * time.Second); isEmpty[node] {
			continue
		} else if err := node.Terminate(); err != nil {
			return err
		}
		if err := node.Start(); err != nil {
			return err
		} else if err := api.Revive(node.URL()); err != nil {
			return err
		}
	}
	return nil
}

// keepReading returns the first wrong answer to a get or a search, or nil once ctx is done.
func (r *recording) keepReading(ctx context.Context, l *load.Load, before []history.Item, lost map[int]bool) error {
	live := map[uint64]bool{}
	for _, item := range before {
		live[item.ID] = item.Found != 0
	}
	gets, searches, full := 0, 0, 0
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		was := before[rand.Intn(len(before))]
		var reply struct {
			load.GetReply
			Partial bool
		}
		url := r.urls[rand.Intn(len(r.urls))] + "/v1/collections/" + l.Collection
		err := api.Call("POST", url+"/get", time.Second, map[string]any{"ids": []uint64{was.ID}}, &reply)
		if status := api.StatusOf(err); status == 400 || status == 404 || status == 500 {
			return fmt.Errorf("a get of id %d: %w", was.ID, err)
		} else if err == nil {
			gets++
			items, err := reply.Items([]uint64{was.ID})
			if err != nil || items[0].Found != was.Found && !(items[0].Found == 0 && lost[was.Partition] && reply.Partial) {
				return fmt.Errorf("a get of %+v gave %+v, and partitions %v were lost", was, reply, lost)
			}
		}

		vector := l.Space.Vector(history.Key(was.ID))
		op, err := l.SearchFor(vector[:], history.Query{Deadline: 200 * time.Millisecond})
		if err != nil {
			continue
		}
		isStored, found := history.PrintOf(vector[:]) == was.Found, false
		for _, hit := range op.Query.Hits {
			if found = found || hit.ID == was.ID; !live[hit.ID] {
				return fmt.Errorf("%s returned id %d, which was deleted", op, hit.ID)
			}
		}
		if searches++; !op.Query.Partial {
			if full++; isStored && !found {
				return fmt.Errorf("%s was full and lacked %+v, and partitions %v were lost", op, was, lost)
			}
		}
	}
	log.Printf("meanwhile %d gets and %d searches were answered, %d of those in full", gets, searches, full)
	return nil
}

// checkRescued holds that only a partial export works, and that it has exactly the other partitions' vectors.
func (r *recording) checkRescued(l *load.Load, before []history.Item, lost map[int]bool) error {
	if err := api.Await(2*time.Minute, func() error { return api.Healthy(r.urls) }); err != nil {
		return fmt.Errorf("the cluster did not become whole: %w", err)
	}
	file, name := filepath.Join(r.dir, "rest.parquet"), r.name(fmt.Sprint("rescued-", rand.Int31()))
	defer os.Remove(file)
	run := func(command, collection string, flags ...string) error {
		_, err := r.binary.Run(r.patience(), append([]string{command, "--url", r.urls[0], "--collection", collection, file}, flags...)...)
		return err
	}
	err := run("export", l.Collection)
	if _, statErr := os.Stat(file); err == nil || statErr == nil {
		return errors.New("an ordinary export succeeded, or left a file")
	}
	if err := run("export", l.Collection, "--allow-partial"); err != nil {
		return err
	}
	if run("import", name) == nil {
		return errors.New("a partial export was imported without --allow-partial")
	}
	if err := run("import", name, "--allow-partial"); err != nil {
		return err
	}
	after, err := l.ReadCopy(name)
	if err != nil {
		return err
	}
	kept, gone := 0, 0
	for i, was := range before {
		if was.Found != 0 && lost[was.Partition] {
			gone, was.Found = gone+1, 0
		} else if was.Found != 0 {
			kept++
		}
		if after[i].Found != was.Found {
			return fmt.Errorf("%+v was rescued as %+v, and partitions %v were lost", before[i], after[i], lost)
		}
	}
	if kept == 0 || gone == 0 {
		r.log.Unstaged(history.RevivalPromise, "the loss of three disks took all of the collection, or none")
	}
	log.Printf("%d vectors were rescued, and %d were lost with partitions %v", kept, gone, lost)
	return nil
}
