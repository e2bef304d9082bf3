#!/bin/sh
# Gives every default route an initial congestion window of 24 packets, which saves a distant viewer a round trip to its
# first picture. Run it as root on a relay whenever the network comes up: a new route has the default of 10 again.
set -eu

for family in -4 -6; do
	ip -oneline "$family" route show default | while read -r route; do
		# `ip route change` takes no flags and no unit in a lifetime, and -oneline joins next hops with backslashes.
		route=$(echo "$route" | sed -E 's/\\//g; s/ (initcwnd [0-9]+|linkdown)//g; s/(expires [0-9]+)sec/\1/; s/^default//')
		# shellcheck disable=SC2086 # the route is a list of words
		ip "$family" route change default initcwnd 24 $route
	done
done
