package main

// This file restores exports at the end of a run: whole ones, those of empty collections, and ones
// that it has damaged. The cluster is whole by then, so a refusal is due to the file.

import (
	"fmt"
	"log"
	"math/rand"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/load"
	"trellis/audit/parallel"
)

const (
	backupRows = 300
	idsPerGet  = 4000
)

// contents is all that a restore must bring back.
type contents struct {
	Dim      int     `json:"dim"`
	Metric   string  `json:"metric"`
	Datatype string  `json:"datatype"`
	Recall   float64 `json:"target_recall"`
	vectors  map[uint64]history.Print
}

// backup is an exported file, and what its collection held.
type backup struct {
	of       string
	file     []byte
	contents contents
}

func (r *recording) restoreBackups() {
	if r.damaged == 0 {
		return
	}
	log.Print("restoring exports")
	var backups []backup
	for i, kind := range []struct {
		of, datatype  string
		rows, deleted int
	}{
		{"a collection of f32", "f32", backupRows, 0},
		{"a collection of f16", "f16", backupRows, backupRows / 10},
		{"a collection that was never written", "f16", 0, 0},
		{"a collection whose ids were all deleted", "f32", 10, 10},
	} {
		// No setting is the default, so that a file which has lost them does not restore by luck.
		settings := contents{Dim: 8, Metric: "dot", Datatype: kind.datatype, Recall: 0.9}
		b, err := r.makeBackup(r.name(fmt.Sprint("original-", i)), settings, kind.rows, kind.deleted)
		if b.of = kind.of; err != nil {
			r.log.Mishap(history.ExportPromise, fmt.Sprintf("%s could not be made and exported: %v", b.of, err))
			return
		}
		backups = append(backups, b)
		r.restore(b, "", fmt.Sprint("whole-", i))
	}
	parallel.AtMost(4, r.damaged, func(i int) {
		b := backups[i%2]
		if i%10 == 9 {
			b = backups[2]
		}
		var how string
		b.file, how = damageFile(b.file, rand.New(rand.NewSource(r.seed<<20+int64(i))))
		r.restore(b, how, fmt.Sprint("damaged-", i))
	})
}

// makeBackup creates a collection, writes to it, exports it and drops it.
func (r *recording) makeBackup(name string, settings contents, rows, deleted int) (b backup, err error) {
	url := r.urls[0] + "/v1/collections/" + name
	if err := api.Call("PUT", url, time.Minute, settings, nil); err != nil {
		return b, err
	}
	defer r.discard(name)
	var points []any
	var ids []uint64
	for row := 0; row < rows; row++ {
		id := uint64(row+1) * 0x9e3779b97f4a7c15 // so that no id is its row's number
		vector := r.loads[0].Space.Vector(history.Key(row))
		points, ids = append(points, map[string]any{"id": id, "vector": vector[:settings.Dim]}), append(ids, id)
	}
	if rows > 0 {
		err = api.Call("POST", url+"/upsert", time.Minute, map[string]any{"points": points}, nil)
	}
	if err == nil && deleted > 0 {
		err = api.Call("POST", url+"/delete", time.Minute, map[string]any{"ids": ids[:deleted]}, nil)
	}
	if err == nil {
		b.contents, err = r.contentsOf(name)
	}
	if err != nil || len(b.contents.vectors) != rows-deleted {
		return b, fmt.Errorf("it has %d ids of %d: %v", len(b.contents.vectors), rows-deleted, err)
	}
	path := filepath.Join(r.dir, name+".parquet")
	if _, err := r.binary.Run(time.Minute, "export", "--url", r.urls[0], "--collection", name, path); err != nil {
		return b, err
	}
	b.file, err = os.ReadFile(path)
	return b, err
}

// damageFile returns a damaged copy of a file, and what was done to it. A third of the damage is in
// the last kilobyte, where Parquet keeps the schema and the settings.
func damageFile(whole []byte, random *rand.Rand) (file []byte, how string) {
	file = append(file, whole...)
	place := func() int {
		if len(file) > 1024 && random.Intn(3) == 0 {
			return len(file) - 1 - random.Intn(1024)
		}
		return random.Intn(len(file))
	}
	switch at, choice := place(), random.Intn(10); choice {
	case 0:
		return file[:at], fmt.Sprintf("its end cut off at byte %d", at)
	case 1:
		copy(file[at:], make([]byte, 512))
		return file, fmt.Sprintf("512 zeros from byte %d", at)
	case 2:
		from := place()
		copy(file[at:], whole[from:from+(len(file)-from+15)/16])
		return file, fmt.Sprintf("bytes from %d copied to %d", from, at)
	default:
		how = "flipped bits, as byte.bit, at"
		for flips := 1 + choice%2*3; flips > 0; flips, at = flips-1, place() {
			bit := random.Intn(8)
			file[at] ^= 1 << bit
			how += fmt.Sprintf(" %d.%d", at, bit)
		}
		return file, how
	}
}

// restore imports a file, and records what came of it. The file is kept if it restored wrongly.
func (r *recording) restore(b backup, damage, role string) {
	name := r.name(role)
	path := filepath.Join(r.dir, name+".parquet")
	if err := os.WriteFile(path, b.file, 0o644); err != nil {
		r.log.Mishap(history.ExportPromise, err.Error())
		return
	}
	restore := history.Restore{Of: b.of, Damage: damage}
	if _, err := r.binary.Run(time.Minute, "import", "--url", r.urls[0], "--collection", name, path); err != nil {
		restore.Error = err.Error()
	}
	var got contents
	err := api.Await(time.Minute, func() (err error) {
		if got, err = r.contentsOf(name); api.StatusOf(err) == http.StatusNotFound {
			return nil
		}
		return err
	})
	if restore.Exists = got.Dim != 0; err != nil {
		r.log.Mishap(history.ExportPromise, fmt.Sprintf("%s could not be read: %v", name, err))
	}
	if restore.Error == "" {
		restore.Differs = b.contents.difference(got)
	}
	if restore.Differs == "" {
		os.Remove(path)
	} else {
		restore.Differs += "; see " + filepath.Base(path)
	}
	if restore.Exists {
		r.discard(name)
	}
	r.log.Add(history.Entry{Restore: &restore})
}

func (want contents) difference(got contents) string {
	wrong := 0
	for id, print := range want.vectors {
		if got.vectors[id] != print {
			wrong++
		}
	}
	if wrong > 0 || len(got.vectors) != len(want.vectors) {
		return fmt.Sprintf("it has %d ids for %d, of which %d are missing or have a wrong vector", len(got.vectors), len(want.vectors), wrong)
	}
	if want.vectors, got.vectors = nil, nil; !reflect.DeepEqual(want, got) {
		return fmt.Sprintf("its settings are %v for %v", got, want)
	}
	return ""
}

// contentsOf reads a small collection's settings, and all its vectors.
func (r *recording) contentsOf(name string) (c contents, err error) {
	url := r.urls[0] + "/v1/collections/" + name
	if err := api.Call("GET", url, time.Minute, nil, &c); err != nil {
		return c, err
	}
	c.vectors = map[uint64]history.Print{}
	for from := new(api.ID); from != nil; {
		var page load.ListReply
		var points load.GetReply
		if err := api.Call("POST", url+"/ids", time.Minute, map[string]any{"from": *from}, &page); err != nil {
			return c, err
		}
		if from = page.Next; len(page.IDs) == 0 {
			continue
		} else if len(page.IDs) > idsPerGet {
			from, page.IDs = &page.IDs[idsPerGet], page.IDs[:idsPerGet]
		}
		if err := api.Call("POST", url+"/get", time.Minute, map[string]any{"ids": page.IDs}, &points); err != nil {
			return c, err
		}
		for _, p := range points.Points {
			c.vectors[uint64(p.ID)] = history.PrintOf(p.Vector)
		}
	}
	return c, nil
}

// discard drops a collection that is no longer needed.
func (r *recording) discard(name string) {
	if err := api.Call("DELETE", r.urls[0]+"/v1/collections/"+name, time.Minute, nil, nil); err != nil {
		log.Print(err)
	}
}
