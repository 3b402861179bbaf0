package cast

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// zipf returns the weights of n ranks.
func zipf(n int, skew float64) []float64 {
	weights := make([]float64, n)
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank+1), -skew)
	}
	return weights
}

// Ranking returns all of n ranks in the order that Zipf draws without replacement pick them.
func Ranking(random *rand.Rand, n int, skew float64) []int {
	// Of independent exponential clocks, each rings first in proportion to its rate.
	rings, order := zipf(n, skew), make([]int, n)
	for rank, weight := range rings {
		rings[rank], order[rank] = random.ExpFloat64()/weight, rank
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(rings[a], rings[b]) })
	return order
}

// deal returns n choices in random order, each as often as its weight says, to the nearest one.
func deal(random *rand.Rand, n int, weights []float64) []int {
	var total float64
	for _, weight := range weights {
		total += weight
	}
	choices, offset := make([]int, n), random.Float64()
	choice, reach := 0, weights[0]
	for i := range choices {
		for (float64(i)+offset)/float64(n)*total >= reach && choice < len(weights)-1 {
			choice++
			reach += weights[choice]
		}
		choices[i] = choice
	}
	random.Shuffle(n, func(i, j int) { choices[i], choices[j] = choices[j], choices[i] })
	return choices
}

// Within draws a time from zero up to limit.
func Within(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Float64() * float64(limit))
}
