// Package parallel spreads numbered jobs over goroutines.
package parallel

import (
	"runtime"
	"sync"
)

// AtMost calls do(0) to do(n-1), at most width at a time.
func AtMost(width, n int, do func(i int)) {
	var workers sync.WaitGroup
	for w := 0; w < width; w++ {
		workers.Add(1)
		go func(first int) {
			defer workers.Done()
			for i := first; i < n; i += width {
				do(i)
			}
		}(w)
	}
	workers.Wait()
}

// OnEachCore calls do(0) to do(n-1), with as many at a time as there are cores.
func OnEachCore(n int, do func(i int)) { AtMost(runtime.GOMAXPROCS(0), n, do) }
