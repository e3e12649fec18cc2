package main

/*
#include <pthread.h>
#include <stdint.h>
#include <time.h>

static const int64_t ns_per_second = 1000000000;
static int64_t tick_period_ns;
static int64_t tick_offset_ns;
static int64_t decode_cpu_ns;

static int64_t read_clock_ns(clockid_t clock_id) {
    struct timespec value;
    clock_gettime(clock_id, &value);
    return value.tv_sec * ns_per_second + value.tv_nsec;
}

static void* simulate_decoding(void* unused) {
    for (;;) {
        int64_t tick_index = (read_clock_ns(CLOCK_MONOTONIC) - tick_offset_ns) / tick_period_ns + 1;
        int64_t tick_ns = tick_index * tick_period_ns + tick_offset_ns;
        struct timespec tick = {tick_ns / ns_per_second, tick_ns % ns_per_second};
        if (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &tick, NULL) != 0) continue;
        int64_t deadline_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID) + decode_cpu_ns;
        while (read_clock_ns(CLOCK_THREAD_CPUTIME_ID) < deadline_ns) {}
    }
    return NULL;
}

static int start_decoder_thread(int64_t period_ns, int64_t offset_ns, int64_t cpu_ns) {
    pthread_t thread;
    tick_period_ns = period_ns;
    tick_offset_ns = offset_ns;
    decode_cpu_ns = cpu_ns;
    return pthread_create(&thread, NULL, simulate_decoding, NULL);
}
*/
import "C"

import (
	"log"
	"syscall"
	"time"
)

// startDecoderThread consumes decodeCPUTime on each tick. All processes have the same ticks.
// It uses a C thread so that Go scheduler overhead is not added to the load.
func startDecoderThread(watcherIndex int) {
	var offset time.Duration
	switch *decodeMode {
	case "off":
		return
	case "spread":
		offset = tickPeriod / 2 * time.Duration(watcherIndex) / watcherCount
	case "aligned":
	default:
		log.Fatalf("-decode is %q; expected aligned, spread or off", *decodeMode)
	}
	if code := C.start_decoder_thread(C.int64_t(tickPeriod), C.int64_t(offset), C.int64_t(decodeCPUTime)); code != 0 {
		exitOnError(syscall.Errno(code), "pthread_create")
	}
}
