package faults

// Log files are reused, so they hold clients' vectors from their earlier life. The fault here sends
// vectors whose bytes would pass for a batch of the log, in format 1, where they land. It only reads the
// servers' files, and only to aim better. On a later format it is a flood of writes and a restart.

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/bits"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"trellis/audit/api"
	"trellis/audit/cluster"
)

const (
	page, forgedDim, batchHeader = 4096, 4096, 40
	forgeryPatience              = 150 * time.Second
	batchMagic                   = "TRLSLOG1"
)

var (
	little       = binary.LittleEndian
	vectorMark   = bytes.Repeat([]byte{0x11, 0x22, 0x33, 0x44}, 3)
	xxhSecret, _ = hex.DecodeString("b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f" +
		"cb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c")
)

// xxh3 is XXH3-64, of two or three words.
func xxh3(seed uint64, words ...uint64) uint64 {
	key := func(at int) uint64 { return little.Uint64(xxhSecret[at:]) }
	fold := func(a, b uint64) uint64 {
		high, low := bits.Mul64(a, b)
		return high ^ low
	}
	var h uint64
	if len(words) == 2 {
		low, high := words[0]^(key(24)^key(32)+seed), words[1]^(key(40)^key(48)-seed)
		h = 16 + bits.ReverseBytes64(low) + high + fold(low, high)
	} else {
		h = uint64(8*len(words))*0x9E3779B185EBCA87 + fold(words[0]^(key(0)+seed), words[1]^(key(8)-seed)) + fold(words[1]^(key(16)+seed), words[2]^(key(24)-seed))
	}
	h = (h ^ h>>37) * 0x165667919E3779F9
	return h ^ h>>32
}

// emptyBatch is valid at one place of one file, and its bytes make modest floats however they are aligned.
func emptyBatch(file, offset int) []byte {
	for floor := uint64(0); ; floor++ {
		batch, modest := []byte(batchMagic), true
		for _, word := range []uint64{xxh3(xxh3(0, uint64(file), uint64(offset)), 0, 0, floor), 0, 0, floor} {
			batch = little.AppendUint64(batch, word)
		}
		for _, b := range batch {
			modest = modest && b&0x7f < 0x58
		}
		if modest {
			return batch
		}
	}
}

// logTail follows where a server's log ends.
type logTail struct {
	disk             *cluster.Disk
	files, file, end int
	path             string
	record           uint64
	starts           []int // where in a page the vectors of the last file began
}

// follow reports whether the server has begun another file.
func (t *logTail) follow() (isNew bool) {
	paths := t.disk.Files("log-[0-9]*")
	if t.files = len(paths); t.files == 0 {
		return false
	}
	if newest := paths[len(paths)-1]; newest != t.path {
		old, _ := os.ReadFile(t.path) // none, at first
		t.starts, t.path, t.end, isNew = []int{0}, newest, 0, true
		for at := 0; bytes.Contains(old[at:], vectorMark); at += len(vectorMark) {
			at += bytes.Index(old[at:], vectorMark)
			t.starts = append(t.starts, at%page)
		}
		_, _ = fmt.Sscanf(filepath.Base(newest), "log-%d", &t.file) // the pattern has a digit
	}
	file, err := os.Open(t.path)
	if err != nil {
		return isNew
	}
	defer file.Close()
	for header := make([]byte, batchHeader); ; {
		if _, err := file.ReadAt(header, int64(t.end)); err != nil || string(header[:8]) != batchMagic || little.Uint64(header[24:]) < t.record {
			return isNew
		}
		t.end += (batchHeader + int(little.Uint32(header[16:])) + page - 1) / page * page
		t.record = little.Uint64(header[24:])
	}
}

// isPlanted reports whether a forged batch lies far beyond the log's end, in the current file.
func (t *logTail) isPlanted() bool {
	contents, _ := os.ReadFile(t.path) // none, if it has just been reused
	for at := t.end + 2000*page; at+page <= len(contents); at += page {
		if string(contents[at:at+8]) == batchMagic && little.Uint64(contents[at+24:]) == 0 && bytes.HasPrefix(contents[at:], emptyBatch(t.file, at)) {
			return true
		}
	}
	return false
}

// forgedBatch aims at the logs of a collection's three servers, and then restarts all servers cleanly.
func forgedBatch(s *strike) {
	f := s.newFiller(s.Nodes[0], forgedDim)
	defer f.drop()
	var tails []*logTail
	for _, node := range f.replicas {
		tails = append(tails, &logTail{disk: node.Disk, starts: []int{0}})
	}
	planted := 0
	for end, id := time.Now().Add(forgeryPatience), 0; time.Now().Before(end) && planted < len(tails); id++ {
		data, anyNew := append(make([]byte, 0, 4*forgedDim), vectorMark...)[:4*forgedDim], false
		for i, t := range tails {
			anyNew = t.follow() || anyNew
			// About the page that this vector will lie on, with the number that its file will have when it is reused.
			batch := emptyBatch(t.file+t.files, t.end+(i+1+7*s.random.Intn(2))*page)
			copy(data[(i+1)*page-t.starts[s.random.Intn(len(t.starts))]:], batch)
		}
		planted = 0
		for _, t := range tails {
			if anyNew && t.isPlanted() {
				planted++
			}
		}
		vector := make([]float32, forgedDim)
		for j := range vector {
			vector[j] = math.Float32frombits(little.Uint32(data[4*j:]))
		}
		points := []any{map[string]any{"id": id % 50, "vector": vector}}
		_ = api.Call(http.MethodPost, f.url()+"/upsert", 10*time.Second, map[string]any{"points": points}, nil) // a wrong guess costs nothing
	}
	s.record.Began = s.log.Now()
	for _, node := range s.victims(s.Nodes...) {
		s.terminate(node)
	}
}
