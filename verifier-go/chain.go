package main

import (
	"errors"
	"fmt"
)

// A chain is one job's records so far, of which only the ends matter to the next.
type chain struct {
	job         string
	length      uint64
	first, last *record
}

func (c *chain) extend(next *record) error {
	switch {
	case next.job != c.job:
		return fmt.Errorf("it belongs to the job %q", next.job)
	case next.position > c.length:
		return fmt.Errorf("it is missing or out of order: record %d is in its place", next.position)
	case next.position < c.length:
		return fmt.Errorf("fork or repeat: a second record %d is in its place", next.position)
	case c.length == 0:
		if next.recordType != create || next.epoch != 1 || next.previous != "" {
			return errors.New("a chain starts with a Create at epoch 1")
		}
		c.first = next
	case next.previous != string(c.last.hash[:]):
		return errors.New("fork: it follows another record than the one before it")
	case !c.allows(next):
		return errors.New("it may not follow the record before it")
	}
	c.last = next
	c.length++
	return nil
}

func (c *chain) allows(next *record) bool {
	last := c.last
	sameEpoch, newEpoch := next.epoch == last.epoch, next.epoch == last.epoch+1
	answers := next.zone == last.peer && next.peer == last.zone
	isOpen := last.recordType != seal && last.recordType != abort && last.recordType != retire
	holds := isOpen && next.zone == last.zone
	switch next.recordType {
	case seal:
		return holds && sameEpoch && next.peer != "" && next.peer != next.zone &&
			next.kind == c.first.kind && next.labels == c.first.labels
	case reassign:
		return holds && newEpoch
	case retire:
		return holds && sameEpoch
	case admit:
		return last.recordType == seal && answers && newEpoch
	case abort:
		return last.recordType == seal && answers && sameEpoch
	case returned:
		return last.recordType == abort && answers && newEpoch
	case takeover:
		return (isOpen && !holds || last.recordType == seal) && next.peer == last.zone &&
			next.epoch == (last.epoch>>32+1)<<32
	}
	return false
}
