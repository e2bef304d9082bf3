#!/bin/sh
# A mock of the AWS CLI calls that deploy/provider-ec2.sh makes. It opens no connection. $MOCK_STATE has these files:
#
#   i-*/state, index, tags   an instance; it is not listed while it has the file "unlisted"
#   client-*                 the result of the call with that client token
#   capacity-TEMPLATE        how many more instances that template can start; unlimited without the file
#   call-limit               how many more calls of run-instances are not throttled; unlimited without the file
#   lagging                  new instances are unlisted
#   error                    every call fails with this message
set -eu
cd "$MOCK_STATE"
until mkdir lock 2>/dev/null; do sleep 0.01; done
trap 'rmdir lock' EXIT

fail_call() {
	echo "An error occurred ($1) when calling the operation" >&2
	exit 254
}

# Takes up to $2 from the number in the file $1, and prints how many.
take_from() {
	available=$(cat "$1" 2>/dev/null || echo "$2")
	taken=$((available < $2 ? available : $2))
	[ ! -e "$1" ] || echo $((available - taken)) >"$1"
	echo "$taken"
}

[ ! -e error ] || fail_call "$(cat error)"
operation=$2 previous=''
for argument; do
	case $previous in
	--client-token) client_token=$argument ;;
	--count) max_count=${argument#*:} ;;
	--launch-template) template=${argument#*=} ;;
	--tag-specifications) tags=$(echo "$argument" | tr '{' '\n' | sed -n 's/^Key=\(.*\),Value=\(.*\)}.*/\1 \2/p') ;;
	--instance-ids) ec2_id=$argument ;;
	esac
	previous=$argument
done
case $operation in
run-instances)
	[ "$(take_from call-limit 1)" = 1 ] || fail_call RequestLimitExceeded
	[ "$(echo "$tags" | wc -l)" -le 50 ] || fail_call TagLimitExceeded
	[ ${#client_token} -le 64 ] || fail_call InvalidParameterValue
	if [ ! -e "client-$client_token" ]; then
		count=$(take_from "capacity-$template" "$max_count")
		[ "$count" -gt 0 ] || fail_call InsufficientInstanceCapacity
		for index in $(seq 0 $((count - 1))); do
			instance=i-$client_token-$index
			mkdir "$instance"
			echo pending >"$instance/state"
			echo "$index" >"$instance/index"
			echo "$tags" >"$instance/tags"
			[ ! -e lagging ] || : >"$instance/unlisted"
		done
		echo "$count" >"client-$client_token"
	fi
	cat "client-$client_token"
	;;
terminate-instances) rm -r "$ec2_id" ;;
describe-instances)
	for instance in i-*; do
		if [ -e "$instance" ] && [ ! -e "$instance/unlisted" ]; then
			awk -v instance="$instance" '
				FILENAME !~ /tags$/ { instance = instance "\t" $1 }
				$1 == "vokalo-id" { id = $2 }
				$1 ~ /^vokalo-launch-/ { launches = launches " " $2 }
				END { print instance "\t" (id == "" ? "None" : id) "\t" substr(launches, 2) }
			' "$instance/state" "$instance/index" "$instance/tags"
		fi
	done
	;;
*) exit 252 ;;
esac
