package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/prometheus/procfs"
)

const serverCount = 3

const configTemplate = `server_name: server%d
listen: "127.0.0.1:%d"
jetstream { store_dir: %q, sync_interval: always, max_buffered_msgs: 1000000, max_buffered_size: 1GB }
cluster { name: benchmark, listen: "127.0.0.1:%d", routes: ["nats://127.0.0.1:%d"] }
`

type cluster struct {
	directory string
	processes []*exec.Cmd
}

func runServer(configPath string) error {
	serverOptions, err := server.ProcessConfigFile(configPath)
	if err != nil {
		return err
	}
	instance, err := server.NewServer(serverOptions)
	if err != nil {
		return err
	}
	instance.Start()
	instance.WaitForShutdown()
	return nil
}

// startCluster returns a cluster that must be stopped even if there is an error.
func startCluster(settings options) (started *cluster, err error) {
	started = &cluster{}
	executable, err := os.Executable()
	if err != nil {
		return started, err
	}
	if started.directory, err = os.MkdirTemp("", "nats-benchmark-"); err != nil {
		return started, err
	}
	for index := range serverCount {
		storePath, routePort := filepath.Join(started.directory, strconv.Itoa(index)), settings.basePort+serverCount
		config := fmt.Appendf(nil, configTemplate, index, settings.basePort+index, storePath, routePort+index, routePort)
		if err := os.WriteFile(storePath+".conf", config, 0o600); err != nil {
			return started, err
		}
		arguments := []string{executable, "-serve", storePath + ".conf"}
		if settings.serverCPUs != "" {
			arguments = append([]string{"taskset", "-c", settings.serverCPUs}, arguments...)
		}
		process := exec.Command(arguments[0], arguments[1:]...)
		process.Env, process.Stderr = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(settings.serverProcessors)), os.Stderr
		if err := process.Start(); err != nil {
			return started, err
		}
		started.processes = append(started.processes, process)
	}
	return started, nil
}

func (c *cluster) stop() {
	for _, process := range c.processes {
		_ = process.Process.Kill()
		_ = process.Wait() // reports the kill
	}
	os.RemoveAll(c.directory)
}

// readCPUTime returns the user and system time of all servers.
func (c *cluster) readCPUTime() (total time.Duration, err error) {
	for _, command := range c.processes {
		process, err := procfs.NewProc(command.Process.Pid)
		if err != nil {
			return 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		total += time.Duration(stat.CPUTime() * float64(time.Second))
	}
	return total, nil
}
