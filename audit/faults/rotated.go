package faults

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"time"

	"trellis/audit/api"
)

const markedDim = 64

// A marked vector is the first of its collection. No other is as long, and a rotation keeps lengths, so
// it can be found in a file without knowing how the servers rotate it.
type marked struct {
	*filler
	vector [markedDim]float32
	length float64
}

// newMarked makes a collection whose id 0 has about this length, with some short vectors beside it.
func (s *strike) newMarked(length float64) *marked {
	m := &marked{filler: s.newFiller(s.Nodes[0], markedDim)}
	for id := 0; id < 20; id++ {
		var vector [markedDim]float32
		for j := range vector {
			vector[j] = float32(s.random.NormFloat64() * length / math.Sqrt(markedDim))
		}
		if id == 0 {
			m.vector, length = vector, 1
		}
		points := []any{map[string]any{"id": id, "vector": vector, "payload": map[string]string{"secret": m.secret(id)}}}
		s.try(api.Call(http.MethodPost, m.url()+"/upsert", time.Minute, map[string]any{"points": points}, nil))
	}
	for _, x := range m.vector {
		m.length = math.Hypot(m.length, float64(x))
	}
	return m
}

func (m *marked) secret(id int) string { return fmt.Sprint("secret-", id, "-of-", m.name) }

func (m *marked) isIn(contents []byte) bool {
	return bytes.Contains(contents, []byte(m.secret(0))) || m.find(contents, func([markedDim]float32) bool { return true })
}

func (m *marked) isRotatedIn(contents []byte) bool {
	return m.find(contents, func(found [markedDim]float32) bool { return found != m.vector })
}

// find says whether floats in a row, at any offset, have the vector's length and are wanted.
func (m *marked) find(contents []byte, isWanted func([markedDim]float32) bool) bool {
offsets:
	for ; len(contents) >= 4*markedDim; contents = contents[1:] {
		var found [markedDim]float32
		squares := 0.0
		for j := range found {
			found[j] = math.Float32frombits(little.Uint32(contents[4*j:]))
			size := math.Abs(float64(found[j]))
			if !(size < m.length && size > m.length*1e-9) {
				continue offsets
			}
			squares += size * size
		}
		if math.Abs(math.Sqrt(squares)/m.length-1) < 1e-5 && isWanted(found) {
			return true
		}
	}
	return false
}
