// Package storage has the scenarios of package faulttest with damaged, restored and full disks.
package storage
