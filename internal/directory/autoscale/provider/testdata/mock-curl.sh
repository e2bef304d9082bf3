#!/bin/sh
# A mock of curl for deploy/ec2-instance.sh. It opens no connection, and answers as the metadata service of the
# instance that mock-aws.sh keeps in $MOCK_INSTANCE. The third request for the reclaim notice finds one.
set -eu
cd "$MOCK_INSTANCE"
for url; do :; done
case "$*" in
*'-X PUT'*/latest/api/token) echo session && exit ;;
*'X-aws-ec2-metadata-token: session'*) ;;
*) exit 22 ;;
esac
case ${url#*/latest/meta-data/} in
ami-launch-index) cat index ;;
tags/instance/*) awk -v key="${url##*/}" '$1 == key { print $2; found = 1 } END { exit found ? 0 : 22 }' tags ;;
spot/instance-action)
	echo >>notice-requests
	[ "$(wc -l <notice-requests)" -ge 3 ] || exit 22
	echo '{"action": "terminate", "time": "2030-01-01T00:02:00Z"}'
	;;
*) exit 22 ;;
esac
