// Package datasets makes collections whose numbers, size or queries are hard in some way. Nobody
// writes to them once they are loaded, so the seed alone determines every right answer.
package datasets

import (
	"fmt"
	"hash/fnv"
	"math"
	"math/rand"
	"strings"
	"sync"
	"time"

	"trellis/audit/history"
	"trellis/audit/parallel"
)

// Prefix begins the name of each such collection.
const Prefix = "data-"

// Own is the sort of query that is one of the rows.
const Own = "own"

// queriesOfEachSort bounds the cost of exact search. A run that asks more often repeats them.
const queriesOfEachSort = 150

// draw fills a vector.
type draw func(r *rand.Rand, v []float32)

// Set is a collection, and the queries to ask of it.
type Set struct {
	history.Form
	Name      string
	Group     string // the sets that are loaded together
	Rows, Dim int
	Ks        []int
	Deadline  time.Duration
	Upserted  bool // it is created empty, and not imported
	MayRefuse bool // its vectors are so small that a server may refuse them
	Hostile   bool // a client also keeps asking for the zero vector, which is as near to every row

	make    func(r *rand.Rand, dim int) (row func(i int) draw, queries map[string]draw)
	once    sync.Once
	rows    []float32
	queries map[string][][]float32
}

// Select returns the sets with the given names, or in the given groups.
func Select(names string) (chosen []*Set, err error) {
	for _, name := range strings.Split(names, ",") {
		before := len(chosen)
		for _, set := range sets {
			if name == set.Name || name == set.Group {
				chosen = append(chosen, set)
			}
		}
		if len(chosen) == before && name != "" {
			return nil, fmt.Errorf("there is no data set or group named %q", name)
		}
	}
	return chosen, nil
}

// Collection is the name under which the set is loaded.
func (s *Set) Collection() string { return Prefix + s.Name }

// Make draws the rows and the queries. A process may use only one seed.
func (s *Set) Make(seed int64) *Set {
	s.once.Do(func() {
		hash := fnv.New32()
		hash.Write([]byte(s.Name))
		seed = seed<<40 + int64(hash.Sum32())<<8
		row, queries := s.make(rand.New(rand.NewSource(seed)), s.Dim)
		s.rows = make([]float32, s.Rows*s.Dim)
		const chunks = 64
		parallel.OnEachCore(chunks, func(chunk int) {
			r := rand.New(rand.NewSource(seed + 2 + int64(chunk)))
			for i := chunk * s.Rows / chunks; i < (chunk+1)*s.Rows/chunks; i++ {
				row(i)(r, s.Row(i))
				s.Round(s.Row(i))
			}
		})
		s.queries = map[string][][]float32{}
		for sort, query := range queries {
			r := rand.New(rand.NewSource(seed + 1))
			for i := 0; i < queriesOfEachSort; i++ {
				v := make([]float32, s.Dim)
				query(r, v)
				s.queries[sort] = append(s.queries[sort], v)
			}
		}
		for i := 0; s.FindsOwn() && i < queriesOfEachSort; i++ {
			s.queries[Own] = append(s.queries[Own], s.Row(s.OwnRow(i)))
		}
	})
	return s
}

// Row returns the vector of an id.
func (s *Set) Row(id int) []float32 { return s.rows[id*s.Dim : (id+1)*s.Dim] }

// OwnRow returns the id whose vector is the given query of the sort Own.
func (s *Set) OwnRow(index int) int { return index * s.Rows / queriesOfEachSort }

// Queries returns the queries of each sort.
func (s *Set) Queries() map[string][][]float32 { return s.queries }

func noise(r *rand.Rand, v []float32) {
	for j := range v {
		v[j] = float32(r.NormFloat64())
	}
}

func matrix(r *rand.Rand, rows, dim int) (m [][]float32) {
	for i := 0; i < rows; i++ {
		m = append(m, make([]float32, dim))
		noise(r, m[i])
	}
	return m
}

// clustered draws points around some centres.
func clustered(r *rand.Rand, centres, dim int, spread float32) draw {
	m := matrix(r, centres, dim)
	return func(r *rand.Rand, v []float32) {
		for j, x := range m[r.Intn(centres)] {
			v[j] = x + spread*float32(r.NormFloat64())
		}
	}
}

// bent draws points around some centres in a few dimensions, and bends those into more.
func bent(r *rand.Rand, centres, latent, dim int, spread float32) draw {
	inner, mix := clustered(r, centres, latent, spread), matrix(r, dim, latent)
	return func(r *rand.Rand, v []float32) {
		z := make([]float32, latent)
		inner(r, z)
		for j := range v {
			var sum float32
			for i, x := range mix[j] {
				sum += x * z[i]
			}
			v[j] = float32(math.Tanh(float64(sum)/math.Sqrt(float64(latent))) + 0.1*r.NormFloat64())
		}
	}
}

// then changes each coordinate of what is drawn.
func (d draw) then(change func(j int, x float32) float32) draw {
	return func(r *rand.Rand, v []float32) {
		d(r, v)
		for j, x := range v {
			v[j] = change(j, x)
		}
	}
}

func (d draw) times(factor float32) draw {
	return d.then(func(_ int, x float32) float32 { return factor * x })
}

func (d draw) unit() draw {
	return func(r *rand.Rand, v []float32) {
		d(r, v)
		var squares float64
		for _, x := range v {
			squares += float64(x) * float64(x)
		}
		for j := range v {
			v[j] /= float32(math.Sqrt(squares))
		}
	}
}

// everyRow draws all rows alike.
func (d draw) everyRow(int) draw { return d }
