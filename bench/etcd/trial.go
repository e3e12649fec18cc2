package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"log"
	"math/rand"
	"runtime"
	"sync"
	"time"

	"go.etcd.io/etcd/clientv3"
)

const (
	warmupCueCount = 30
	warmupDuration = 200 * time.Millisecond
	// A fault follows the warm-up by one to two times this delay.
	minFaultDelay = 200 * time.Millisecond
)

// workload describes burstCount bursts of cuesPerBurst cues, each sent as requestsPerBurst requests.
type workload struct {
	id, name                                   string
	burstCount, cuesPerBurst, requestsPerBurst int
	burstInterval, requestInterval             time.Duration
}

// request writes cues [firstCue, endCue) at offset from the start time.
type request struct {
	offset           time.Duration
	firstCue, endCue int
}

// buildSchedule returns the warm-up requests followed by the measured requests.
func buildSchedule(load workload) (schedule []request) {
	for index := 0; index < warmupCueCount; index++ {
		schedule = append(schedule, request{time.Duration(index) * 5 * time.Millisecond, index, index + 1})
	}
	for burst := 0; burst < load.burstCount; burst++ {
		// 250 ms is exactly 15 ticks, so a phase offset is needed to sample the whole tick period.
		phase := tickPeriod * time.Duration(burst) / time.Duration(load.burstCount)
		offset := warmupDuration + time.Duration(burst)*load.burstInterval + phase
		firstCue := warmupCueCount + burst*load.cuesPerBurst
		for index := 0; index < load.requestsPerBurst; index++ {
			schedule = append(schedule, request{
				offset:   offset + time.Duration(index)*load.requestInterval,
				firstCue: firstCue + index*load.cuesPerBurst/load.requestsPerBurst,
				endCue:   firstCue + (index+1)*load.cuesPerBurst/load.requestsPerBurst,
			})
		}
	}
	return schedule
}

func buildOperation(prefix string, item request) clientv3.Op {
	var puts []clientv3.Op
	for cueIndex := item.firstCue; cueIndex < item.endCue; cueIndex++ {
		value := make([]byte, valueSize)
		binary.BigEndian.PutUint32(value, uint32(cueIndex))
		puts = append(puts, clientv3.OpPut(fmt.Sprintf("%s%05d", prefix, cueIndex), string(value)))
	}
	if len(puts) == 1 {
		return puts[0]
	}
	return clientv3.OpTxn(nil, puts, nil)
}

// sendWithRetry doubles attemptTimeout after each failure. A constant one lets the retries of a
// backlog overload the cluster indefinitely.
func sendWithRetry(client *clientv3.Client, operation clientv3.Op, attemptTimeout time.Duration) {
	deadline := readMonotonicClock() + operationTimeout
	for retryCount := 0; ; retryCount++ {
		ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
		_, err := client.Do(ctx, operation)
		cancel()
		if err == nil {
			return
		}
		if readMonotonicClock() > deadline {
			log.Fatalf("write failed after %d retries: %v", retryCount, err)
		}
		if ctx.Err() == context.DeadlineExceeded {
			attemptTimeout *= 2
		}
		time.Sleep(2 * time.Millisecond)
	}
}

type trialOptions struct {
	writerEndpoints, watcherEndpoints []string
	attemptTimeout                    time.Duration
	// Optional. It is called once the clients are connected, and returns the function that injects the fault.
	prepareFault func() func()
}

// trialResult has one sample per measured cue, relative to the intended send time.
type trialResult struct {
	sendDelays, latencies []time.Duration
	longestGap, duration  time.Duration
}

func runTrial(load workload, options trialOptions) (result trialResult) {
	schedule := buildSchedule(load)
	watchers := startWatchers(options.watcherEndpoints, schedule[len(schedule)-1].endCue)
	defer killProcesses(watchers.processes...)
	var writers [writerCount]*clientv3.Client
	for index := range writers {
		writers[index] = connectClient(getAddress(writerSubnet, index), options.writerEndpoints[index%len(options.writerEndpoints)])
		defer writers[index].Close()
	}
	var operations []clientv3.Op
	for _, item := range schedule {
		operations = append(operations, buildOperation(watchers.prefix, item))
	}
	sendTimes := make([]time.Duration, len(schedule))
	injectFault := func() {}
	if options.prepareFault != nil {
		injectFault = options.prepareFault()
	}
	runtime.GC()

	var pending sync.WaitGroup
	pending.Add(1 + len(schedule))
	startTime := readMonotonicClock()
	time.AfterFunc(warmupDuration+minFaultDelay+time.Duration(rand.Int63n(int64(minFaultDelay))), func() {
		defer pending.Done()
		injectFault()
	})
	for index, item := range schedule {
		sleepUntil(startTime + item.offset)
		go func(index int) {
			defer pending.Done()
			sendTimes[index] = readMonotonicClock()
			sendWithRetry(writers[index%writerCount], operations[index], options.attemptTimeout)
		}(index)
	}
	pending.Wait()
	for index := warmupCueCount; index < len(schedule); index++ {
		intendedTime := startTime + schedule[index].offset
		for cueIndex := schedule[index].firstCue; cueIndex < schedule[index].endCue; cueIndex++ {
			result.sendDelays = append(result.sendDelays, sendTimes[index]-intendedTime)
			result.latencies = append(result.latencies, watchers.waitForDelivery(cueIndex)-intendedTime)
		}
	}
	result.duration = readMonotonicClock() - startTime
	result.longestGap = watchers.findLongestGap()
	return result
}
