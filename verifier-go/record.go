package main

import (
	"encoding/binary"
	"errors"
	"math"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/mod/sumdb/tlog"
)

type recordType uint64

const (
	create recordType = iota + 1
	seal
	admit
	abort
	returned
	reassign
	retire
	takeover
)

type record struct {
	recordType                              recordType
	position, epoch, timeMs                 uint64
	job, zone, previous, peer, kind, labels string
	hash                                    tlog.Hash
}

var errMalformed = errors.New("the bytes are not a record of format 1")

// wireTypes has protobuf's wire type for each field number: 0 is a number, 2 is text or bytes.
const wireTypes = "-002002202222022200"

func parseRecord(bytes []byte) (*record, error) {
	var numbers [len(wireTypes)]uint64
	var texts [len(wireTypes)]string
	rest := bytes
	// next returns 0, which no tag, number or length may be, for anything malformed or padded.
	next := func() uint64 {
		value, size := binary.Uvarint(rest)
		if size <= 0 || rest[size-1] == 0 || value > math.MaxInt64 {
			return 0
		}
		rest = rest[size:]
		return value
	}
	for len(rest) > 0 {
		tag := next()
		field, wireType := tag>>3, byte(tag&7)
		if field >= uint64(len(wireTypes)) || wireTypes[field] != '0'+wireType || numbers[field] != 0 {
			return nil, errMalformed
		}
		value := next()
		if value == 0 || wireType == 2 && value > uint64(len(rest)) {
			return nil, errMalformed
		}
		numbers[field] = value
		if wireType == 2 {
			texts[field], rest = string(rest[:value]), rest[value:]
		}
	}
	citesAbsence := numbers[18] != 0
	if numbers[1] != 1 || !isWellFormed(texts) || citesAbsence != (recordType(numbers[2]) == takeover) {
		return nil, errMalformed
	}
	return &record{
		recordType: recordType(numbers[2]), job: texts[3], position: numbers[4], epoch: numbers[5],
		zone: texts[6], previous: texts[7], timeMs: numbers[8], peer: texts[9], kind: texts[10],
		labels: texts[11], hash: tlog.RecordHash(bytes),
	}, nil
}

// textLimits has the most UTF-16 units that each field of text may have.
var textLimits = map[int]int{3: 128, 6: 128, 9: 128, 10: 128, 11: 2048, 14: 384, 15: 1024, 16: 128}

func isWellFormed(texts [len(wireTypes)]string) bool {
	for field, limit := range textLimits {
		if !utf8.ValidString(texts[field]) || len(units(texts[field])) > limit {
			return false
		}
	}
	for _, hash := range []string{texts[7], texts[12]} {
		if hash != "" && len(hash) != tlog.HashSize {
			return false
		}
	}
	return texts[3] != "" && texts[6] != "" && (texts[11] == "" || areLabels(texts[11]))
}

func areLabels(labels string) bool {
	var last []uint16 // Before any key but the empty one.
	for _, pair := range strings.Split(labels, ",") {
		parts := strings.Split(pair, "=")
		if len(parts) != 2 || strings.IndexFunc(pair, unicode.IsControl) >= 0 {
			return false
		}
		key := units(parts[0])
		if !isBefore(last, key) || len(key) > 128 || len(units(parts[1])) > 128 {
			return false
		}
		last = key
	}
	return true
}

func units(text string) []uint16 {
	return utf16.Encode([]rune(text))
}

func isBefore(one, other []uint16) bool {
	for i := 0; i < len(one) && i < len(other); i++ {
		if one[i] != other[i] {
			return one[i] < other[i]
		}
	}
	return len(one) < len(other)
}
