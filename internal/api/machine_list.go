package api

import (
	"hash/crc32"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

const machineListLifetime = time.Second

// machineListCache holds the value of client.MachinesHeader, which every response of a group has.
type machineListCache struct {
	latest atomic.Pointer[machineListChecksum]
}

type machineListChecksum struct {
	text       string
	computedAt time.Time
}

func (c *machineListCache) getChecksum(getHome func() client.Home) string {
	checksum := c.latest.Load()
	if checksum == nil || time.Since(checksum.computedAt) >= machineListLifetime {
		checksum = &machineListChecksum{strconv.FormatUint(uint64(crc32.ChecksumIEEE([]byte(strings.Join(getHome().URLs, " ")))), 16), time.Now()}
		c.latest.Store(checksum)
	}
	return checksum.text
}
