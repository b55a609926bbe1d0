"""Runs a Go Sender behind nginx."""
from clients_harness import build_go_program, start_nginx_servers
from record_harness import *

DRIVER_SOURCE = """// Command sender_driver URL ACCOUNT TOKEN RECIPIENT CHECKS_HEALTH sends each line of stdin through one Sender, and prints its result.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

func main() {
	ctx := context.Background()
	relay, err := client.New(os.Args[1], client.Options{SendTimeout: 20 * time.Second})
	if err == nil && os.Args[5] == "True" {
		err = relay.CheckHealth(ctx)
	}
	if err != nil {
		panic(err)
	}
	sender := relay.Account(os.Args[2], os.Args[3]).NewSender()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		pending, err := sender.Enqueue(ctx, client.SendRequest{Message: client.Message{To: os.Args[4], Body: lines.Text()}})
		if err == nil {
			_, err = pending.Wait(ctx)
		}
		if err != nil {
			fmt.Println(err)
		} else {
			fmt.Println("saved")
		}
	}
}
"""


def start_proxy(directives):
    start_nginx_servers({8080: directives})


def start_sender(sender, recipient, checks_health):
    write_file("sender_driver.go", DRIVER_SOURCE)
    program = build_go_program(os.path.abspath("sender_driver.go"))
    driver = subprocess.Popen([program, "http://127.0.0.1:8080", sender.handle, sender.token, recipient.handle, str(checks_health)],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    processes.append(driver)
    return driver
