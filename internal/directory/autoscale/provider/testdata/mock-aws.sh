#!/bin/sh
# A mock of the AWS CLI calls that deploy/provider-ec2.sh makes. Each instance is
# a file in $MOCK_STATE that holds its EC2 state. It opens no connection.
set -eu
if [ -e "$MOCK_STATE/.error" ]; then
	cat "$MOCK_STATE/.error" >&2
	exit 254
fi
operation=$2 id='' previous=''
for argument; do
	case $previous in --client-token | --instance-ids) id=${argument#i-} ;; esac
	case $argument in Name=tag:vokalo-id,*) id=${argument##*=} ;; esac
	previous=$argument
done
cd "$MOCK_STATE"
case $operation in
run-instances) [ -e "$id" ] || echo pending >"$id" ;;
terminate-instances) rm "$id" ;;
describe-instances)
	for name in *; do
		[ -e "$name" ] || continue
		if [ -z "$id" ]; then
			printf '%s\t%s\n' "$name" "$(cat "$name")"
		elif [ "$name" = "$id" ]; then
			echo "i-$name"
		fi
	done
	;;
*) exit 252 ;;
esac
