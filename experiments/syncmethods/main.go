//go:build linux && amd64

// Command syncmethods measures the CPU and latency of one durable 4 KiB write by each method.
// Usage: syncmethods DIRECTORY PROCESS_COUNT WRITES_PER_SECOND SECONDS METHOD...
// A rate of 0 writes without pause. The method "none" measures the pacing timer alone.
package main

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/disk"
)

const fileSize = 256 << 10

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func callRaw(number uintptr, arguments ...uintptr) uintptr {
	var a [6]uintptr
	copy(a[:], arguments)
	result, _, errno := unix.RawSyscall6(number, a[0], a[1], a[2], a[3], a[4], a[5])
	if errno == unix.EINTR {
		return callRaw(number, arguments...)
	}
	if errno != 0 {
		panic(errno)
	}
	return result
}

var (
	block   = disk.NewBuffer(4096)
	request [8]uint64
	pointer = &request
	event   [4]uint64
	timeout unix.Timespec
	context uint64
	params  [30]uint32
)

func getAddress[T any](value *T) uintptr { return uintptr(unsafe.Pointer(value)) }

func newWaiter(descriptor int, isDone func() bool) func() {
	check(unix.SetNonblock(descriptor, true))
	connection := must(os.NewFile(uintptr(descriptor), "").SyscallConn())
	poll := func(uintptr) bool { return isDone() }
	return func() { check(connection.Read(poll)) }
}

func newAIOWriter(descriptor int) func(int64) {
	callRaw(unix.SYS_IO_SETUP, 4, getAddress(&context))
	eventDescriptor := must(unix.Eventfd(0, 0))
	wait := newWaiter(eventDescriptor, func() bool {
		return callRaw(unix.SYS_IO_GETEVENTS, uintptr(context), 0, 1, getAddress(&event), getAddress(&timeout)) == 1
	})
	return func(offset int64) {
		request = [8]uint64{2: 1 | uint64(descriptor)<<32, 3: uint64(getAddress(&block[0])), 4: 4096, 5: uint64(offset), 7: 1 | uint64(eventDescriptor)<<32}
		callRaw(unix.SYS_IO_SUBMIT, uintptr(context), 1, getAddress(&pointer))
		if wait(); event[2] != 4096 {
			panic(int64(event[2]))
		}
	}
}

func newRingWriter(descriptor int) func(int64) {
	ringDescriptor := int(callRaw(unix.SYS_IO_URING_SETUP, 1, getAddress(&params)))
	ring := must(unix.Mmap(ringDescriptor, 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	entries := must(unix.Mmap(ringDescriptor, 0x10000000, 64, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	getField := func(offset uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&ring[offset])) }
	submitTail, completeHead, completeTail := getField(params[11]), getField(params[20]), getField(params[21])
	wait := newWaiter(ringDescriptor, func() bool { return completeHead.Load() != completeTail.Load() })
	return func(offset int64) {
		*(*[8]uint64)(unsafe.Pointer(&entries[0])) = [8]uint64{23 | uint64(descriptor)<<32, uint64(offset), uint64(getAddress(&block[0])), 4096}
		submitTail.Add(1)
		callRaw(unix.SYS_IO_URING_ENTER, uintptr(ringDescriptor), 1)
		if wait(); getField(params[25]+completeHead.Load()%2*16+8).Load() != 4096 {
			panic("io_uring write failed")
		}
		completeHead.Add(1)
	}
}

func newWriter(method, path string) func(int64) {
	open := func(flags int) int { return must(unix.Open(path, unix.O_RDWR|flags, 0)) }
	buffered, direct := open(0), open(unix.O_DIRECT|unix.O_DSYNC)
	switch method {
	case "none":
		return func(int64) {}
	case "append-fsync":
		appending := open(unix.O_APPEND)
		return func(int64) { must(unix.Write(appending, block[:500])); check(unix.Fsync(appending)) }
	case "overwrite-fdatasync":
		return func(offset int64) { must(unix.Pwrite(buffered, block, offset)); check(unix.Fdatasync(buffered)) }
	case "direct-dsync":
		return func(offset int64) { must(unix.Pwrite(direct, block, offset)) }
	case "direct-dsync-raw":
		return func(offset int64) { callRaw(unix.SYS_PWRITE64, uintptr(direct), getAddress(&block[0]), 4096, uintptr(offset)) }
	case "aio":
		return newAIOWriter(direct)
	case "uring":
		return newRingWriter(direct)
	case "uring-buffered":
		return newRingWriter(open(unix.O_DSYNC))
	}
	panic(method)
}

func readProcessCPU() int64 {
	var value unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value))
	return value.Nano()
}

// readKernelWorkerCPU returns the CPU time of each kernel worker thread. They finish asynchronous writes.
func readKernelWorkerCPU() map[string]int64 {
	times := map[string]int64{}
	for _, path := range must(filepath.Glob("/proc/[0-9]*")) {
		if name, _ := os.ReadFile(path + "/comm"); strings.HasPrefix(string(name), "kworker") {
			text, _ := os.ReadFile(path + "/schedstat")
			var value int64
			_, _ = fmt.Sscan(string(text), &value)
			times[path] = value
		}
	}
	return times
}

func runChild(path string, rate, seconds int, method string) {
	file := must(os.OpenFile(path, os.O_CREATE|os.O_RDWR|unix.O_DIRECT|unix.O_SYNC, 0o600))
	must(file.Write(disk.NewBuffer(fileSize)))
	write := newWriter(method, path)
	fmt.Println("ready")
	must(os.Stdin.Read(make([]byte, 1)))
	latencies := make([]time.Duration, 0, 1000)
	if rate > 0 {
		time.Sleep(rand.N(time.Second / time.Duration(rate)))
	}
	start, startCPU := time.Now(), readProcessCPU()
	for time.Since(start) < time.Duration(seconds)*time.Second {
		if rate > 0 {
			time.Sleep(time.Until(start.Add(time.Duration(len(latencies)+1) * time.Second / time.Duration(rate))))
		}
		before := time.Now()
		write(int64(len(latencies)) / 8 * 4096 % fileSize)
		latencies = append(latencies, time.Since(before))
	}
	slices.Sort(latencies)
	fmt.Println(len(latencies), readProcessCPU()-startCPU, int64(latencies[len(latencies)/2]))
	_, _ = io.ReadAll(os.Stdin)
}

func runMethod(directory string, processCount, seconds int, method string) {
	var inputs []io.WriteCloser
	var outputs []*bufio.Reader
	for index := range processCount {
		path := filepath.Join(directory, strconv.Itoa(index))
		command := exec.Command(os.Args[0], path, "0", os.Args[3], os.Args[4], method)
		command.Env, command.Stderr = []string{"GOMAXPROCS=1"}, os.Stderr
		inputs, outputs = append(inputs, must(command.StdinPipe())), append(outputs, bufio.NewReader(must(command.StdoutPipe())))
		check(command.Start())
		defer func() { inputs[index].Close(); check(command.Wait()); check(os.Remove(path)) }()
	}
	for _, output := range outputs {
		must(output.ReadString('\n'))
	}
	before := readKernelWorkerCPU()
	for _, input := range inputs {
		must(input.Write([]byte{0}))
	}
	var writeCount, cpu, kernelCPU, medianSum int64
	for _, output := range outputs {
		var count, used, median int64
		must(fmt.Fscan(output, &count, &used, &median))
		writeCount, cpu, medianSum = writeCount+count, cpu+used, medianSum+median
	}
	for path, value := range readKernelWorkerCPU() {
		kernelCPU += value - before[path]
	}
	for _, input := range inputs {
		input.Close()
	}
	fmt.Printf("%-20s %7d writes/s  process %4d us  kworkers %4d us  p50 %6d us\n",
		method, writeCount/int64(seconds), cpu/writeCount/1000, kernelCPU/writeCount/1000, medianSum/int64(processCount)/1000)
}

func main() {
	processCount, rate, seconds := must(strconv.Atoi(os.Args[2])), must(strconv.Atoi(os.Args[3])), must(strconv.Atoi(os.Args[4]))
	if processCount == 0 {
		runChild(os.Args[1], rate, seconds, os.Args[5])
		return
	}
	for _, method := range os.Args[5:] {
		runMethod(os.Args[1], processCount, seconds, method)
	}
}
