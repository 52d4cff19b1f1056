package datasets

import (
	"math"
	"math/rand"
	"time"

	"trellis/audit/history"
)

type (
	rows    = func(i int) draw
	queries = map[string]draw
)

// patient is a deadline that even a busy host keeps, so that there are full replies to check.
const patient = 5 * time.Second

var (
	cosine = history.Form{Metric: "cosine"}
	dot    = history.Form{Metric: "dot"}
	ten    = []int{10}
	usual  = []int{1, 10, 100}
)

// The group "numbers" has unusual values, "dot" is hard under the dot product, "limits" has the least and
// the most that the API allows, "large" is too large to scan within the default deadline, and "costly"
// and "burst" are larger than the cache.
var sets = []*Set{
	{Name: "unix-time", Group: "numbers", Rows: 9000, Dim: 25, Ks: usual, Deadline: patient, make: tagged(1.5e9, 1.6e9, 1.8e9)},
	{Name: "dates", Group: "numbers", Rows: 4000, Dim: 25, Ks: ten, Deadline: patient, Upserted: true, make: tagged(20260102, 20260202, 20260302)},
	{Name: "tiny", Group: "numbers", Rows: 1000, Dim: 32, Ks: ten, Deadline: patient, Upserted: true, MayRefuse: true, make: scaled(1e-22)},
	{Name: "small", Group: "numbers", Rows: 3000, Dim: 32, Ks: ten, Deadline: patient, Upserted: true, make: scaled(1e-9)},
	{Name: "huge", Group: "numbers", Rows: 3000, Dim: 32, Ks: ten, Deadline: patient, make: scaled(1e16)},
	{Name: "f16-counts", Group: "numbers", Form: history.Form{Datatype: "f16"}, Rows: 40_000, Dim: 12, Ks: usual, Deadline: patient, make: counts},
	{Name: "f16-short-query", Group: "numbers", Form: history.Form{Metric: "dot", Datatype: "f16"}, Rows: 40_000, Dim: 32, Ks: ten, Deadline: patient, make: shortQueries},
	{Name: "dot-scales", Group: "dot", Form: dot, Rows: 400_000, Dim: 32, Ks: ten, Deadline: patient, make: unequalScales},
	{Name: "dot-offset", Group: "dot", Form: dot, Rows: 120_000, Dim: 56, Ks: ten, Deadline: patient, make: commonMean},
	{Name: "dot-longer", Group: "dot", Form: dot, Rows: 400_000, Dim: 40, Ks: ten, Deadline: patient, make: someLonger},

	{Name: "dim-1", Group: "limits", Rows: 5000, Dim: 1, Ks: []int{1, 1000}, Deadline: patient, make: scaled(1)},
	{Name: "dim-4096", Group: "limits", Form: cosine, Rows: 1500, Dim: 4096, Ks: []int{1, 10}, Deadline: patient, make: scaled(1)},
	{Name: "k-1000", Group: "limits", Rows: 20_000, Dim: 32, Ks: []int{1000}, Deadline: patient, make: scaled(1)},

	{Name: "texts", Group: "large", Form: cosine, Rows: 700_000, Dim: 96, Ks: []int{1, 10}, Deadline: history.DefaultDeadline, make: texts},
	{Name: "many-unit", Group: "burst", Rows: 130_000, Dim: 256, Ks: ten, Deadline: patient, Hostile: true, make: unitVectors},
	{Name: "unit", Group: "costly", Form: history.Form{Datatype: "f16"}, Rows: 60_000, Dim: 768, Ks: ten, Deadline: 200 * time.Millisecond, Hostile: true, make: unitVectors},
}

func alike(d draw) (rows, queries) { return d.everyRow, queries{"like the rows": d} }

// tagged makes unit vectors, followed by a large number that many share.
func tagged(tags ...float32) func(*rand.Rand, int) (rows, queries) {
	return func(_ *rand.Rand, dim int) (rows, queries) {
		return alike(func(r *rand.Rand, v []float32) {
			draw(noise).unit()(r, v[:dim-1])
			v[dim-1] = tags[r.Intn(len(tags))]
		})
	}
}

func scaled(factor float32) func(*rand.Rand, int) (rows, queries) {
	return func(r *rand.Rand, dim int) (rows, queries) { return alike(clustered(r, 100, dim, 0.5).times(factor)) }
}

// counts are stored as whole numbers, and asked for with fractions.
func counts(*rand.Rand, int) (rows, queries) {
	return alike(draw(noise).then(func(_ int, x float32) float32 { return 1500 + 2*x }))
}

// shortQueries would round to little or nothing as f16.
func shortQueries(*rand.Rand, int) (rows, queries) {
	return draw(noise).everyRow, queries{"short": draw(noise).times(3e-8)}
}

// unequalScales are raw features, asked for with the weights of a linear model.
func unequalScales(_ *rand.Rand, dim int) (rows, queries) {
	scale := func(j int) float32 { return float32(0.01 * math.Pow(1e6, float64(j)/float64(dim-1))) }
	return draw(noise).then(func(j int, x float32) float32 { return x * scale(j) }).everyRow,
		queries{"weights": draw(noise).then(func(j int, x float32) float32 { return x / scale(j) })}
}

func commonMean(r *rand.Rand, dim int) (rows, queries) {
	mean := matrix(r, 1, dim)[0]
	return alike(bent(r, 800, 20, dim, 0.5).then(func(j int, x float32) float32 { return x + 25*mean[j] }))
}

// someLonger are unit vectors in tight groups, of which one in twenty is lengthened.
func someLonger(r *rand.Rand, dim int) (rows, queries) {
	plain := clustered(r, 6000, dim, 0.2).unit()
	longer := plain.times(1.6)
	return func(i int) draw {
		if i%20 == 0 {
			return longer
		}
		return plain
	}, queries{"like the rows": plain}
}

// texts are sums of word vectors. A fifth of them are near duplicates, in groups of 30.
func texts(r *rand.Rand, dim int) (rows, queries) {
	words := matrix(r, 20_000, dim)
	text := func(r *rand.Rand, v []float32) {
		for n := 0; n < 8; n++ {
			rank := 10 * math.Pow(2001, r.Float64()) // as often as Zipf's law says
			for j, x := range words[int(rank)-10] {
				v[j] += x
			}
		}
	}
	originals := make([][]float32, 5000)
	for i := range originals {
		originals[i] = make([]float32, dim)
		text(r, originals[i])
	}
	return func(i int) draw {
		if i/30 >= len(originals) {
			return text
		}
		return draw(noise).then(func(j int, x float32) float32 { return originals[i/30][j] + 0.05*x })
	}, queries{"like the rows": text, "noise": noise}
}

func unitVectors(r *rand.Rand, dim int) (rows, queries) {
	return alike(clustered(r, 300, dim, 0.6).unit())
}
