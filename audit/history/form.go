package history

// This file says how a collection stores and compares its vectors.

import (
	"math"
)

// Form is the metric, the datatype and the kind of numbers of a run's collections. The zero value
// is l2, f32 and ordinary numbers.
type Form struct {
	Metric   string `json:",omitempty"`
	Datatype string `json:",omitempty"`
	Dated    bool   `json:",omitempty"` // the last coordinate is one of a few Unix times
}

// Settings are those with which to create such a collection.
func (f Form) Settings(dim int) map[string]any {
	settings := map[string]any{"dim": dim}
	if f.Metric != "" {
		settings["metric"] = f.Metric
	}
	if f.Datatype != "" {
		settings["datatype"] = f.Datatype
	}
	return settings
}

// Flags are those with which to import such a collection.
func (f Form) Flags() (flags []string) {
	if f.Metric != "" {
		flags = append(flags, "--metric", f.Metric)
	}
	if f.Datatype != "" {
		flags = append(flags, "--datatype", f.Datatype)
	}
	return flags
}

// FindsOwn reports whether a vector is its own nearest neighbour, as promise 2 assumes.
func (f Form) FindsOwn() bool { return f.Metric != "dot" }

// Euclidean reports whether the metric is l2.
func (f Form) Euclidean() bool { return f.Metric == "" || f.Metric == "l2" }

// Measure returns the exact distance, and by how much arithmetic in f32 may miss it.
func (f Form) Measure(a, b []float32) (distance, rounding float64) {
	b = b[:len(a)]
	if f.Euclidean() {
		for j, x := range a {
			d := float64(x) - float64(b[j])
			distance += d * d
		}
		return distance, 1e-5 * distance
	}
	var dot, sizes, aa, bb float64
	for j := range a {
		x, y := float64(a[j]), float64(b[j])
		dot, sizes, aa, bb = dot+x*y, sizes+math.Abs(x*y), aa+x*x, bb+y*y
	}
	if f.Metric == "dot" {
		return -dot, 2e-6 * sizes
	}
	return 1 - dot/math.Sqrt(aa*bb), 2e-6
}

// Round leaves a vector as the collection would store it.
func (f Form) Round(v []float32) {
	for j := 0; f.Datatype == "f16" && j < len(v); j++ {
		_, exponent := math.Frexp(float64(v[j]))
		step := math.Ldexp(1, int(math.Max(float64(exponent-11), -24)))
		v[j] = float32(math.RoundToEven(float64(v[j])/step) * step)
	}
}
