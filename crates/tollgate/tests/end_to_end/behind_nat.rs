//! The way that real users and volunteers meet, with the kernel's own NAT and firewall in between.

use std::process::Command;

fn run(script: &str, case: Option<&str>) {
    let folder = tempfile::tempdir().unwrap();
    // As the first process of its own namespaces, the script takes everything with it when it ends.
    let done = Command::new("unshare")
        .args(["--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"])
        .arg(format!("{}/tests/end_to_end/{script}", env!("CARGO_MANIFEST_DIR")))
        .arg(env!("CARGO_BIN_EXE_tollgate"))
        .arg(folder.path())
        .args(case)
        .output()
        .expect("this test needs unshare, and root");
    assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
}

#[test]
fn chromium_loads_https_through_a_volunteer_behind_linux_nat_and_an_exit() {
    run("behind_nat.sh", None);
}

#[test]
fn a_whole_device_with_chromium_is_covered_leaks_nothing_and_gets_its_routes_back() {
    run("whole_device.sh", None);
}

#[test]
fn an_app_runs_the_client_unprivileged_and_within_androids_system_calls() {
    run("phone.sh", None);
}

#[test]
fn a_guest_behind_a_narrow_lossy_link_has_tcp_and_large_datagrams_in_both_families() {
    run("device_cases.sh", Some("narrow_lossy_hotspot"));
}

#[test]
fn a_fake_ip_of_an_earlier_run_is_given_to_no_other_name() {
    run("device_cases.sh", Some("kept_addresses"));
}

#[test]
fn a_covered_machine_stays_offline_after_a_crash() {
    run("device_cases.sh", Some("crash"));
}

#[test]
fn a_covered_machine_stays_offline_after_its_client_loses_its_terminal() {
    run("device_cases.sh", Some("lost_terminal"));
}

#[test]
fn the_tun_switch_lasts_through_a_restart() {
    run("device_cases.sh", Some("lasting_switch"));
}

#[test]
fn a_clients_sockets_are_exempt_before_its_tun_is_switched_on() {
    run("device_cases.sh", Some("own_sockets"));
}

#[test]
fn turning_the_tun_off_delivers_the_uploads_that_it_took() {
    run("device_cases.sh", Some("switch_during_uploads"));
}

#[test]
fn a_stop_that_cuts_an_upload_fails_and_leaves_the_machine_online() {
    run("device_cases.sh", Some("cut_upload_at_a_stop"));
}

#[test]
fn a_bypassed_sites_early_answer_arrives() {
    run("device_cases.sh", Some("early_answer"));
}

#[test]
fn a_flow_through_the_tun_ends_with_its_socket() {
    run("device_cases.sh", Some("closed_socket"));
}

#[test]
fn a_listening_port_answers_logins_and_dials_nobody_round_the_tun() {
    run("device_cases.sh", Some("listening_port"));
}

#[test]
fn no_application_follows_the_client_round_the_tun_to_a_mirror() {
    run("device_cases.sh", Some("mirror"));
}

#[test]
fn a_search_list_takes_no_sites_name_round_the_tun() {
    run("device_cases.sh", Some("searched_names"));
}

#[test]
fn local_and_bypassed_names_resolve_under_the_tun_whatever_the_resolvers() {
    run("device_cases.sh", Some("local_names"));
}

#[test]
fn a_query_that_no_exit_takes_gets_a_failure() {
    run("device_cases.sh", Some("no_exit_for_a_query"));
}

#[test]
fn the_proxy_takes_the_tuns_fake_ips() {
    run("device_cases.sh", Some("stand_in_by_proxy"));
}

#[test]
fn the_tun_leaves_a_subnet_direct_while_the_machine_is_on_it() {
    run("device_cases.sh", Some("neighbours"));
}

#[test]
fn the_tuns_rules_come_back_when_they_are_deleted() {
    run("device_cases.sh", Some("deleted_rules"));
}

#[test]
fn the_tuns_rules_come_back_after_ipv6_is_turned_off() {
    run("device_cases.sh", Some("ipv6_turned_off"));
}

#[test]
fn a_containers_traffic_goes_through_the_tun() {
    run("device_cases.sh", Some("container"));
}

#[test]
fn each_of_the_tuns_chains_routes_and_addresses_comes_back() {
    run("device_cases.sh", Some("deleted_parts"));
}

#[test]
fn the_tuns_filter_comes_back_while_the_client_joins() {
    run("device_cases.sh", Some("reload_during_a_join"));
}

#[test]
fn a_removed_containers_stream_ends_and_does_not_leave_by_the_uplink() {
    run("device_cases.sh", Some("gone_container"));
}

#[test]
fn a_guests_stream_does_not_leave_by_a_hotspots_link_that_has_become_the_uplink() {
    run("device_cases.sh", Some("hotspot_becomes_uplink"));
}

#[test]
fn turning_the_tun_off_delivers_an_upload_in_small_pieces_to_a_paused_bypassed_site() {
    run("device_cases.sh", Some("switch_during_a_trickle"));
}

#[test]
fn a_flow_through_the_tun_ends_with_its_sockets_address() {
    run("device_cases.sh", Some("lost_address"));
}

#[test]
fn a_login_whose_send_has_failed_survives_the_tun_and_such_a_dial_does_not() {
    run("device_cases.sh", Some("failed_sends"));
}

#[test]
fn a_site_has_one_fake_ip_in_any_case_of_letters_and_no_record_that_leads_round_it() {
    run("device_cases.sh", Some("address_records"));
}

#[test]
fn names_resolve_under_the_tun_with_only_a_link_local_resolver() {
    run("device_cases.sh", Some("link_local_resolver"));
}

#[test]
fn a_bypass_list_that_a_start_has_replaced_does_not_come_back() {
    run("device_cases.sh", Some("replaced_bypass"));
}

#[test]
fn a_bypass_list_that_was_set_on_the_page_outlasts_a_restart() {
    run("device_cases.sh", Some("lasting_bypass"));
}

/// Open: see `journal/bugs/bug-device-3-tun-cuts-a-busy-login.md`.
#[test]
#[should_panic(expected = "the login is reset")]
fn a_login_whose_send_has_failed_survives_the_tun_on_a_shared_port() {
    run("device_cases.sh", Some("failed_sends_on_a_shared_port"));
}

#[test]
fn a_bypassed_site_is_reached_though_the_machine_is_its_own_resolver() {
    run("device_cases.sh", Some("own_forwarder"));
}

#[test]
fn a_search_list_takes_no_name_under_an_unknown_top_level_domain_round_the_tun() {
    run("device_cases.sh", Some("unknown_domain"));
}

#[test]
fn a_guests_quiet_connection_still_hears_after_a_firewall_reload() {
    run("device_cases.sh", Some("reload_with_guest"));
}

#[test]
fn a_firewall_reload_lets_nothing_out_and_forgets_no_guest_even_before_a_repair() {
    run("device_cases.sh", Some("reload_before_a_repair"));
}

#[test]
fn the_tun_refuses_a_search_that_would_ask_the_router_for_a_site_under_an_unknown_domain() {
    run("device_cases.sh", Some("unknown_domain_search"));
}

#[test]
fn the_tun_refuses_a_search_that_would_end_at_a_wildcard() {
    run("device_cases.sh", Some("wildcard_search"));
}

#[test]
fn a_socket_to_a_link_local_resolver_is_still_answered_after_a_crash() {
    run("device_cases.sh", Some("kept_resolver_socket"));
}

/// Open: see `journal/bugs/bug-field-3-tun-holds-a-detour.md`.
#[test]
#[should_panic(expected = "the TUN holds the detour")]
fn a_detour_on_the_same_machine_reaches_its_server_under_the_tun() {
    run("device_cases.sh", Some("local_detour"));
}

/// Open: see `journal/bugs/bug-apps-7-reload-forgets-guests.md`.
#[test]
#[should_panic(expected = "the saved firewall does not load")]
fn a_firewall_that_was_saved_under_the_tun_can_be_loaded_under_it() {
    run("device_cases.sh", Some("saved_firewall"));
}

#[test]
fn the_held_filter_comes_back_with_its_guests_when_its_process_is_killed() {
    run("device_cases.sh", Some("killed_holder"));
}

#[test]
fn a_machine_stays_offline_after_a_crash_during_a_join_and_a_firewall_reload() {
    run("device_cases.sh", Some("reload_after_a_crash_during_a_join"));
}

#[test]
fn a_covered_machine_stays_offline_after_a_crash_and_a_firewall_reload() {
    run("device_cases.sh", Some("reload_after_a_crash"));
}

/// Open: see `journal/routes-fail-closed.md`.
#[test]
#[should_panic(expected = "root has dialled directly")]
fn not_even_root_dials_from_an_ended_servers_port_after_a_crash_and_a_firewall_reload() {
    run("device_cases.sh", Some("roots_dials_after_a_reload"));
}

#[test]
fn the_tun_refuses_a_search_that_no_exit_would_answer() {
    run("device_cases.sh", Some("silent_search"));
}

#[test]
fn an_upload_outlives_its_interface_though_its_site_answers_and_reads_slowly() {
    run("device_cases.sh", Some("lost_interface"));
}

#[test]
fn a_rule_that_is_deleted_from_the_settings_ends_though_the_switch_is_on() {
    run("device_cases.sh", Some("deleted_setting"));
}

#[test]
fn a_request_with_no_list_does_not_undo_the_one_that_it_waited_for() {
    run("device_cases.sh", Some("queued_switches"));
}

#[test]
fn the_page_turns_the_tun_on_with_a_countrys_domains() {
    run("device_cases.sh", Some("long_list"));
}

#[test]
fn a_guest_behind_a_masquerade_learns_nothing_of_the_users_lookups() {
    run("device_cases.sh", Some("curious_guest"));
}

#[test]
fn a_kill_while_a_start_replaces_the_gate_leaves_the_machine_offline_after_a_reload() {
    run("device_cases.sh", Some("kill_while_the_gate_is_replaced"));
}
