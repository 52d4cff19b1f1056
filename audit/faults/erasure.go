package faults

import (
	"bytes"
	"fmt"
	"io/fs"
	"log"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"trellis/audit/api"
	"trellis/audit/history"
	"trellis/audit/load"
)

// erasure deletes, overwrites and changes points, and drops a collection. After random faults and restarts
// it looks for their old bytes in every server's files, and for rotated vectors. The servers need --erase-within-s=30.
func erasure(s *strike) {
	const dim, ids, eraseWithin = 8, 3000, 30 * time.Second
	f := s.newFiller(s.Nodes[0], dim)
	defer f.drop()
	deleted, dropped := s.newMarked(100), s.newMarked(300)
	defer deleted.drop()
	isSaved := func(call, field string, items ...any) bool {
		var reply struct{ Results []load.WriteResult }
		err := api.Call(http.MethodPost, f.url()+"/"+call, time.Minute, map[string]any{field: items}, &reply)
		return err == nil && reply.Results[0].Outcome == history.Saved
	}
	var points []any
	var vectors, secrets [ids][]byte
	for id := range vectors {
		var vector [dim]float32
		for j := range vector {
			vector[j] = s.random.Float32()
			vectors[id] = little.AppendUint32(vectors[id], math.Float32bits(vector[j]))
		}
		secrets[id] = []byte(fmt.Sprint("secret-", s.random.Int63()))
		points = append(points, map[string]any{"id": id, "vector": vector, "payload": map[string]string{"secret": string(secrets[id])}})
	}
	if !isSaved("upsert", "points", points...) {
		s.unstaged(history.ErasurePromise, "its points were not saved")
		return
	}
	s.victims(s.Nodes...)
	for round := 0; round < 2; round++ { // the points are first in the log, and then in checkpoints
		var doomed [][]byte
		if s.filesWith(vectors[round]) == nil || s.filesWith(secrets[round]) == nil {
			s.unstaged(history.ErasurePromise, "a live point's bytes are in no file")
		}
		for id := round; id < ids; id += 100 {
			if isSaved("delete", "ids", id) {
				doomed = append(doomed, vectors[id], secrets[id])
			}
			if isSaved("upsert", "points", map[string]any{"id": id + 10, "vector": [dim]float32{1}}) {
				doomed = append(doomed, vectors[id+10], secrets[id+10])
			}
			if isSaved("payload", "points", map[string]any{"id": id + 20, "set": map[string]any{"secret": nil}}) {
				doomed = append(doomed, secrets[id+20])
			}
		}
		if round == 1 {
			if s.filesWhere(deleted.isRotatedIn) == nil || s.filesWhere(dropped.isRotatedIn) == nil {
				s.unstaged(history.ErasurePromise, "a first vector is in no file in rotated form")
			}
			s.try(api.Call(http.MethodPost, deleted.url()+"/delete", time.Minute, map[string]any{"ids": []int{0}}, nil))
			s.try(api.Call(http.MethodDelete, dropped.url(), time.Minute, nil, nil))
		}
		s.rage(10)
		s.kill(s.Nodes[s.random.Intn(len(s.Nodes)):]...)
		s.repair()
		s.awaitService()
		time.Sleep(eraseWithin)
		log.Printf("looking for %d old vectors and payloads", len(doomed))
		if paths := s.filesWith(doomed...); paths != nil {
			s.log.Mishap(history.ErasurePromise, fmt.Sprintf("in round %d, old vectors or payloads were still in %v after %v", round, paths, eraseWithin))
		}
	}
	for what, gone := range map[string]*marked{"deleted": deleted, "dropped": dropped} {
		if paths := s.filesWhere(gone.isIn); paths != nil {
			s.log.Mishap(history.ErasurePromise, fmt.Sprintf("a %s vector, its rotation or its payload was still in %v after %v", what, paths, eraseWithin))
		}
	}
}

// filesWith returns the files of all servers that hold any of the patterns.
func (s *strike) filesWith(patterns ...[]byte) []string {
	return s.filesWhere(func(contents []byte) bool {
		for _, pattern := range patterns {
			if bytes.Contains(contents, pattern) {
				return true
			}
		}
		return false
	})
}

func (s *strike) filesWhere(matches func(contents []byte) bool) (paths []string) {
	for _, node := range s.Nodes {
		_ = filepath.WalkDir(node.Disk.Files(".")[0], func(path string, _ fs.DirEntry, _ error) error {
			contents, _ := os.ReadFile(path) // none, if it is a directory or the server has just removed it
			if matches(contents) {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}
