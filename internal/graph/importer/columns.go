package importer

import (
	"errors"
	"fmt"
	"strconv"
)

const (
	columnAdvice    = "name the columns with --follower-column and --followee-column, or number them from 1 if the file has no header"
	maxColumnNumber = 1 << 16
)

var followSchema = schema{
	columns: []column{
		{"follower", []string{"followerid", "followerhandle", "source", "sourceid", "src", "from", "fromid", "fromnodeid", "node1", "id1", "accountid"}},
		{"followee", []string{"followeeid", "followeehandle", "followed", "followedid", "following", "followingid",
			"target", "targetid", "dst", "dest", "destination", "to", "toid", "tonodeid", "node2", "id2", "targetaccountid"}},
	},
	requiredCount:  2,
	handleCount:    2,
	headerOptional: true,
}

// buildFollowSchema applies the options that select the columns of the follows file.
func (o Options) buildFollowSchema() (schema, error) {
	if o.FollowerColumn == "" && o.FolloweeColumn == "" {
		return followSchema, nil
	}
	if normalizeName(o.FollowerColumn) == "" || normalizeName(o.FolloweeColumn) == "" || normalizeName(o.FollowerColumn) == normalizeName(o.FolloweeColumn) {
		return schema{}, errors.New("--follower-column and --followee-column must both be given, and differ")
	}
	follower, isFollowerNumber := parseColumnNumber(o.FollowerColumn)
	followee, isFolloweeNumber := parseColumnNumber(o.FolloweeColumn)
	switch {
	case !isFollowerNumber && !isFolloweeNumber:
		return schema{columns: []column{{name: o.FollowerColumn}, {name: o.FolloweeColumn}}, requiredCount: 2, handleCount: 2}, nil
	case isFollowerNumber != isFolloweeNumber || min(follower, followee) < 1 || max(follower, followee) > maxColumnNumber:
		return schema{}, fmt.Errorf("columns %q and %q are not two names or two numbers from 1 to %d", o.FollowerColumn, o.FolloweeColumn, maxColumnNumber)
	}
	numbered := followSchema
	numbered.positions = []int{follower - 1, followee - 1}
	return numbered, nil
}

func parseColumnNumber(text string) (number int, isNumber bool) {
	number, err := strconv.Atoi(text)
	return number, err == nil
}
