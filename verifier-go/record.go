package main

import (
	"encoding/binary"
	"errors"
	"math"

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
)

type record struct {
	recordType                              recordType
	position, epoch, timeMs                 uint64
	job, zone, previous, peer, kind, labels string
	hash                                    tlog.Hash
}

var errMalformed = errors.New("the bytes are not a record of format 1")

// wireTypes has protobuf's wire type for each field number: 0 is a number, 2 is text or bytes.
const wireTypes = "-00200220222202220"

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
	if numbers[1] != 1 {
		return nil, errMalformed
	}
	return &record{
		recordType: recordType(numbers[2]), job: texts[3], position: numbers[4], epoch: numbers[5],
		zone: texts[6], previous: texts[7], timeMs: numbers[8], peer: texts[9], kind: texts[10],
		labels: texts[11], hash: tlog.RecordHash(bytes),
	}, nil
}
