package api

import (
	"strconv"
	"strings"
	"sync/atomic"
)

// firstRounded is the least id that a parser of doubles may take for another.
const firstRounded = 1 << 53

// BareLargeIDs counts the ids that replies gave as numbers, though a double cannot hold them.
var BareLargeIDs atomic.Int64

// ID is a point's id in a reply: a number, or a string of digits.
type ID uint64

// UnmarshalJSON takes either form.
func (id *ID) UnmarshalJSON(text []byte) error {
	value, err := strconv.ParseUint(strings.Trim(string(text), `"`), 10, 64)
	if *id = ID(value); value >= firstRounded && text[0] != '"' {
		BareLargeIDs.Add(1)
	}
	return err
}
