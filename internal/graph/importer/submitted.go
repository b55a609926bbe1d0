package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// submittedPattern matches RFC 3339 and the forms in which databases and programming languages print a time.
// Its groups are the date, the hour and minute, the seconds, and the zone.
var submittedPattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[Tt ](\d\d:\d\d)(:\d\d(?:[.,]\d+)?)? *(.*)$`)

// offsetPattern matches the sign, hours and minutes of an offset. A zone name after it, as in
// "+0100 CET" or "+01:00[Europe/Paris]", adds nothing.
var offsetPattern = regexp.MustCompile(`^([+-])([01]\d|2[0-3])(?::?([0-5]\d))?(?: [A-Z]+| [+-]\d+|\[[^\]]+\])?$`)

// parseOffset returns the time by which zone is ahead of UTC. Other names than those of UTC are ambiguous, as "IST" is.
func parseOffset(zone string) (offset time.Duration, isValid bool) {
	switch strings.ToUpper(zone) {
	case "Z", "UTC", "GMT":
		return 0, true
	}
	groups := offsetPattern.FindStringSubmatch(zone)
	if groups == nil {
		return 0, false
	}
	offset, err := time.ParseDuration(groups[1] + groups[2] + "h" + cmp.Or(groups[3], "0") + "m")
	return offset, err == nil
}

// isInteger reports whether parseSubmitted reads text as a serial number.
func isInteger(text string) bool {
	_, err := strconv.ParseInt(text, 10, 64)
	return err == nil
}

// findTimeUnit returns the number of units in a second if number is a Unix time of the years 2001 to 2096, and otherwise 0.
func findTimeUnit(number int64) int64 {
	for _, unitCount := range []int64{1, 1e3, 1e6, 1e9} {
		if seconds := number / unitCount; seconds >= 1e9 && seconds < 4e9 {
			return unitCount
		}
	}
	return 0
}

func haveDifferentTimeUnits(first, second int64) bool {
	firstUnit, secondUnit := findTimeUnit(first), findTimeUnit(second)
	return firstUnit != 0 && secondUnit != 0 && firstUnit != secondUnit
}

// parseSubmitted returns a serial number, or a time in microseconds. defaultZone applies to a time without a zone. If it
// is empty, such a time is an error: local times repeat when daylight saving ends, so a replaced key could win.
func parseSubmitted(text, defaultZone string) (int64, error) {
	if counter, err := strconv.ParseInt(text, 10, 64); err == nil {
		return counter, nil
	}
	groups := submittedPattern.FindStringSubmatch(text)
	if groups == nil {
		return 0, fmt.Errorf("submitted %.60q is neither an integer nor a time such as 2027-01-31T12:00:00Z", text)
	}
	local, err := time.Parse(time.DateTime, groups[1]+" "+groups[2]+cmp.Or(groups[3], ":00"))
	if err != nil {
		return 0, fmt.Errorf("submitted %.60q is not a valid date and time", text)
	}
	zone := cmp.Or(groups[4], defaultZone)
	if zone == "" {
		return 0, fmt.Errorf("submitted %.60q has no zone, and local times repeat when daylight saving ends; "+
			"export the offset or a serial number, or pass --submitted-offset if all such times have one fixed offset, such as +00:00", text)
	}
	offset, isValid := parseOffset(zone)
	if !isValid {
		return 0, fmt.Errorf("submitted %.60q has the zone %.30q, expected Z, UTC or an offset such as +01:00", text, zone)
	}
	return local.Add(-offset).UnixMicro(), nil
}
