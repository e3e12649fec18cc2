package main

import (
	"sort"
	"time"
)

func sortSamples(samples []time.Duration) []time.Duration {
	sorted := append([]time.Duration{}, samples...)
	sort.Slice(sorted, func(left, right int) bool { return sorted[left] < sorted[right] })
	return sorted
}

// getPercentile uses the nearest-rank method.
func getPercentile(samples []time.Duration, percent int) time.Duration {
	return sortSamples(samples)[(len(samples)*percent+99)/100-1]
}

func convertToMs(value time.Duration) float64 { return value.Seconds() * 1000 }
