#!/bin/sh
# Makes clip.mp4: 8 s, which is exactly 240 video frames and 375 AAC frames, so it loops with no drift.
# A square circles the title and a soft tone marks each second. Needs ffmpeg with libx264 and drawtext.
set -eu
cd "$(dirname "$0")"
ffmpeg -v error -y \
  -f lavfi -i 'color=c=0x1d2b53:s=640x360:r=30:d=8' \
  -f lavfi -i 'color=c=0xff6b6b:s=32x32:r=30:d=8' \
  -f lavfi -i 'aevalsrc=0.05*sin(2*PI*440*t)*sin(PI*min(4*mod(t\,1)\,1)):s=48000:d=8' \
  -filter_complex "[0]drawtext=text='Vokalo Live':fontsize=48:fontcolor=white:x=(w-tw)/2:y=130,
    drawtext=text='%{eif\:t+1\:d} / 8':fontsize=28:fontcolor=0xffd166:x=(w-tw)/2:y=200[title];
    [title][1]overlay=x='304+240*sin(PI*t/2)':y='164-130*cos(PI*t/2)'[video]" \
  -map '[video]' -map 2 -c:v libx264 -preset veryslow -crf 30 -bf 0 -g 30 -sc_threshold 0 -pix_fmt yuv420p \
  -c:a aac -b:a 24k -frames:a 375 -map_metadata -1 -fflags +bitexact \
  -f mp4 -movflags +cmaf+frag_keyframe+empty_moov+skip_trailer clip.mp4
