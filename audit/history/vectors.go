package history

import (
	"math"
)

// Dim is the length of every vector.
const Dim = 32

const (
	latentDim  = 8
	clusters   = 64
	spread     = 0.6   // of a cluster, where centres have spread 1: so clusters overlap
	roughness  = 0.05  // how far points lie off the latent plane
	noise      = 0.05  // about a quarter of the way to the nearest neighbour
	nudge      = 0.002 // far less than that
	outlierBit = Key(1) << 62
	nudgeShift = 40
	nudgeBits  = Key(1<<20-1) << nudgeShift
)

// Key names a vector. With the run's seed it determines the vector, so that a history holds
// keys in place of coordinates.
type Key uint64

// Outlier turns a key into that of a vector far from all the clusters.
func (k Key) Outlier() Key { return k | outlierBit }

// Nudged turns a key into that of a vector right beside it. Each n gives another.
func (k Key) Nudged(n Key) Key { return k.Origin() | (n<<1|1)<<nudgeShift&nudgeBits }

// Origin undoes Nudged.
func (k Key) Origin() Key { return k &^ nudgeBits }

// Vector is a point.
type Vector [Dim]float32

// Print is a hash of a vector's exact bits. It is never zero.
type Print uint64

// Space makes a run's vectors: overlapping clusters near a plane, and outliers off it.
type Space struct {
	Form
	seed    uint64
	centres [clusters][latentDim]float64
	basis   [latentDim][Dim]float64
}

// NewSpace returns the space for a seed.
func NewSpace(seed int64) *Space {
	s := &Space{}
	r := stream(seed)
	s.seed = r.next()
	for c := range s.centres {
		for i := range s.centres[c] {
			s.centres[c][i] = r.bell()
		}
	}
	for i := range s.basis {
		for j := range s.basis[i] {
			s.basis[i][j] = r.bell() / math.Sqrt(latentDim)
		}
	}
	return s
}

func (s *Space) streamOf(key Key) stream {
	r := stream(s.seed ^ uint64(key))
	return stream(r.next())
}

// InRegion reports whether an ordinary key's vector is in a cluster. The numbers wrap around.
func (s *Space) InRegion(key Key, region int) bool {
	r := s.streamOf(key)
	return r.next()%clusters == uint64(region)%clusters
}

// Vector returns the vector that a key names. A collection stores it exactly.
func (s *Space) Vector(key Key) Vector {
	v := s.unrounded(key)
	s.Round(v[:])
	return v
}

func (s *Space) unrounded(key Key) Vector {
	v := s.plain(key)
	if r := s.streamOf(key.Origin()); s.Dated {
		v[Dim-1] = 1.5e9 + 1e8*float32(r.next()%3)
	}
	return v
}

func (s *Space) plain(key Key) (v Vector) {
	r := s.streamOf(key)
	if key != key.Origin() {
		v = s.plain(key.Origin())
		for j := range v {
			step := nudge
			if s.Datatype == "f16" { // or rounding would undo it
				step *= math.Max(1, math.Abs(float64(v[j])))
			}
			v[j] += float32(step * r.bell())
		}
		return v
	}
	if key&outlierBit != 0 {
		scale := float64(2 + r.next()%30)
		for j := range v {
			v[j] = float32(scale * r.bell())
		}
		return v
	}
	for i, centre := range s.centres[r.next()%clusters] {
		along := centre + spread*r.bell()
		for j := range v {
			v[j] += float32(along * s.basis[i][j])
		}
	}
	for j := range v {
		v[j] += float32(roughness * r.bell())
	}
	return v
}

// Asked returns the vector that a search sent.
func (s *Space) Asked(q *Query) Vector {
	v := s.Vector(q.Vector)
	if q.Aim == Fresh {
		v = s.unrounded(q.Vector)
	}
	if q.Aim == Noisy {
		r := stream(q.Vector)
		for j := range v {
			v[j] += float32(noise * r.bell())
		}
	}
	return v
}

// Distance is the squared Euclidean distance.
func (v *Vector) Distance(w *Vector) (sum float32) {
	for j := range v {
		d := v[j] - w[j]
		sum += d * d
	}
	return sum
}

// PrintOf hashes coordinates.
func PrintOf(coordinates []float32) Print {
	var hash uint64
	for _, x := range coordinates {
		r := stream(hash ^ uint64(math.Float32bits(x)))
		hash = r.next()
	}
	return Print(hash | 1)
}

// stream is the SplitMix64 generator, which unlike math/rand costs nothing to seed.
type stream uint64

func (r *stream) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	z := uint64(*r)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// bell is roughly normal, with mean 0 and variance 1: the sum of four uniform numbers.
func (r *stream) bell() float64 {
	z := r.next()
	sum := z&0xffff + z>>16&0xffff + z>>32&0xffff + z>>48
	return (float64(sum)/0xffff - 2) * math.Sqrt(3)
}
