package clustertest

import (
	"flag"
	"log"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"testing"
)

// ModuleRoot is relative to the directory of each package that uses this one.
const ModuleRoot = "../../.."

// BinaryDirectory holds the programs that RunTests builds.
var BinaryDirectory string

// minParallelism replaces a lower default of -parallel. The tests mostly wait, so two at a time would exceed the default timeout.
const minParallelism = 8

// RunTests builds the programs and runs the tests. It is the body of TestMain.
func RunTests(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), minParallelism))); err != nil { // before the command line is parsed
		panic(err)
	}
	var err error
	if BinaryDirectory, err = os.MkdirTemp("", "hypermesh-binaries"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(BinaryDirectory)
	build := exec.Command("go", "build", "-C", ModuleRoot, "-buildvcs=false", "-o", BinaryDirectory, "./cmd/hypermesh", "./examples/echobot")
	if output, err := build.CombinedOutput(); err != nil {
		log.Panicf("go build: %v\n%s", err, output)
	}
	m.Run()
}
